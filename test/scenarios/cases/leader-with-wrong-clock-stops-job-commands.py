"""`job start` and `job end` succeed although the wall clock of one member, the leader, is set back by 5 days.

Only that process gets the wrong clock, through its private copy of the vDSO (x86-64). --control gives it to a follower.
"""

import signal
import struct
import sys

from launcher import Cluster, Node, get_thread_states, wait_until
from lib.scenario import check_condition, exit_with_result
from lib.users import prepare_cluster

SHT_DYNSYM = 11


def shift_wall_clock(node: Node, offset_seconds: int) -> None:
    """Redirect __vdso_clock_gettime to a system call that adds offset_seconds to CLOCK_REALTIME."""
    cluster.signal_nodes(signal.SIGSTOP, node)
    assert wait_until(lambda: get_thread_states(node["pid"]) == {"T"}, 5)
    with open(f"/proc/{node['pid']}/maps") as maps:
        start, end = (int(text, 16) for text in next(line for line in maps if "[vdso]" in line).split()[0].split("-"))
    with open(f"/proc/{node['pid']}/mem", "r+b", buffering=0) as memory:
        memory.seek(start)
        image = memory.read(end - start)
        table_offset, section_count = struct.unpack_from("=Q12xH", image, 0x28)
        sections = [
            struct.unpack_from("=4xI16xQQI", image, table_offset + 64 * index) for index in range(section_count)
        ]
        _, symbols_offset, symbols_size, names_index = next(section for section in sections if section[0] == SHT_DYNSYM)
        symbols = struct.iter_unpack("=I4xQ8x", image[symbols_offset : symbols_offset + symbols_size])
        names = image[sections[names_index][1] :]
        entry = next(address for name, address in symbols if names[name:].startswith(b"__vdso_clock_gettime\0"))
        stub = len(image) - 64
        memory.seek(start + stub)
        # mov eax, SYS_clock_gettime; syscall; test edi, edi; jnz +7; add qword [rsi], offset_seconds; ret
        memory.write(bytes.fromhex("b8e4000000 0f05 85ff 7507 488106") + struct.pack("<i", offset_seconds) + b"\xc3")
        memory.seek(start + entry)
        memory.write(b"\xe9" + struct.pack("<i", stub - entry - 5))
    cluster.signal_nodes(signal.SIGCONT, node)


with Cluster("--members", "3", "--brokers", "1") as cluster:
    prepare_cluster(cluster)
    assert cluster.wait_for_members()
    roles, faulty_role = cluster.get_roles(), "follower" if "--control" in sys.argv else "leader"
    shift_wall_clock(next(member for member in cluster.members if roles[member["name"]] == faulty_role), -5 * 86400)
    for arguments in (("job", "start", "job/1/0/", "--user", "1"), ("job", "end", "job/1/")):
        wait_until(lambda arguments=arguments: cluster.run_admin(*arguments, timeout="10s")[0] == 0, 15)
        status, output = cluster.run_admin(*arguments, timeout="10s")
        check_condition(status == 0, f"after 15 s, `job {arguments[1]}` exits with {status}: {output}")
    print("put:", cluster.run_client(0, "put", "key", "value"), "roles:", cluster.get_roles())
    successor = next(name for name, role in roles.items() if role == "follower" and name != cluster.members[1]["name"])
    print("member transfer-leader:", cluster.run_admin("member", "transfer-leader", successor, timeout="5s"))
exit_with_result("both job commands succeeded")
