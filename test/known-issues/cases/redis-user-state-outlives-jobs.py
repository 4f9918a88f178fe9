"""A leaf stays within 128 MiB. Run as root, because it connects as other Unix users.

Jobs of different users run one after another on one leaf. Each job scans its two keys to the end 4,096 times,
disconnects, and is ended by `job end`. Afterwards the store is empty, and the leaf has no client. --control runs all
jobs as one user.
"""

import os
import sys
import time

from lib.scenario import MEBIBYTE, Cluster, Node, RedisConnection, check_condition, exit_with_result

JOB_COUNT, SCAN_COUNT, KEY_BYTES, FIRST_UID, BOUND_MIB = 26, 4096, 1000, 22001, 128


def connect_as_user(broker: Node, uid: int) -> RedisConnection:
    os.seteuid(uid)
    try:
        return RedisConnection(broker)
    finally:
        os.seteuid(0)


def read_scan_cursor(connection: RedisConnection) -> bytes:
    if (line := connection.reader.readline()) != b"*2\r\n":
        raise OSError(f"SCAN returned {line!r}")
    cursor, key_count_line = [connection.reader.readline().strip() for _ in range(3)][1:]
    for _ in range(2 * int(key_count_line[1:])):
        connection.reader.readline()
    return cursor


def run_scans(connection: RedisConnection, prefix: str) -> None:
    for _ in range(SCAN_COUNT // 64):
        cursors = [b"0"] * 64
        while cursors:
            for cursor in cursors:
                connection.send_command("SCAN", cursor, "MATCH", prefix + "*", "COUNT", 1)
            cursors = [cursor for cursor in [read_scan_cursor(connection) for _ in cursors] if cursor != b"0"]


def get_resident_mib(node: Node) -> int:
    with open(f"/proc/{node['pid']}/statm") as file:
        return int(file.read().split()[1]) * os.sysconf("SC_PAGE_SIZE") // MEBIBYTE


with Cluster("--members", "1", "--brokers", "1") as cluster:
    broker = cluster.brokers[0]
    for directory in (cluster.scratch.name, cluster.directory):
        os.chmod(directory, 0o755)
    for job_index in range(JOB_COUNT):
        prefix, uid = f"job/{job_index}/", FIRST_UID + (0 if "--control" in sys.argv else job_index)
        assert cluster.run_admin("job", "start", prefix, "--user", str(uid))[0] == 0
        connection = connect_as_user(broker, uid)
        start_time = time.monotonic()
        try:
            for letter in "ab":
                if (reply := connection.run_command("SET", prefix.ljust(KEY_BYTES, letter), "1")) != b"+OK":
                    raise OSError(f"SET returned {reply!r}")
            run_scans(connection, prefix)
        except OSError as error:
            check_condition(False, f"job {job_index} failed: {error}")
        connection.close()
        assert cluster.run_admin("job", "end", prefix)[0] == 0
        print(
            f"job {job_index} took {time.monotonic() - start_time:.1f} s; the leaf is resident with "
            f"{get_resident_mib(broker)} MiB",
            flush=True,
        )
    time.sleep(10)
    summary = f"10 s after the last `job end`, the idle leaf is resident with {get_resident_mib(broker)} MiB"
    check_condition(get_resident_mib(broker) <= BOUND_MIB, f"{summary}, expected at most {BOUND_MIB} MiB")
    status, output = cluster.run_client(0, "put", "other/large", "--file", "-", input_text="x" * (16 * MEBIBYTE))
    check_condition(status == 0, f"root's put of 16 MiB exited with {status}: {output}")
    reply = RedisConnection(broker).run_command("SET", "other/large", "x" * (16 * MEBIBYTE))
    check_condition(reply == b"+OK", f"root's Redis SET of 16 MiB returned {reply!r}")
exit_with_result(summary)
