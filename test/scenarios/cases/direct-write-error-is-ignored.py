"""Each error of a write to the log, which is a direct one, must be reported, and lose no acknowledged commit.

Needs strace, which makes the fifth write of each thread fail.
"""

from pathlib import Path

from launcher import Cluster, wait_until
from lib.scenario import check_condition, exit_with_result

MAX_FILE_NUMBER = 100
MIN_KEY_COUNT = 40

with Cluster("--members", "1", "--brokers", "1") as cluster:
    member, trace_path = cluster.members[0], Path(cluster.directory, "trace")
    trace_path.touch()
    paths = [f"--trace-path={member['data_dir']}/log-{number:010}" for number in range(MAX_FILE_NUMBER)]
    injection = ["--trace=pwrite64", "--inject=pwrite64:error=EIO:when=5", *paths]
    tracer = cluster.start_process(["strace", "-f", "-qq", "-o", str(trace_path), *injection, "-p", str(member["pid"])])
    keys: list[str] = []

    def put_next_key() -> bool:
        keys.append(f"job/1/{len(keys)}")
        cluster.require_success(0, "put", keys[-1], "value")
        return len(keys) >= MIN_KEY_COUNT and "INJECTED" in trace_path.read_text()

    def count_reports() -> int:
        return sum("input/output error" in line for line in cluster.read_log(member))

    assert wait_until(put_next_key, 60), "strace injected no error"
    tracer.terminate()
    tracer.wait()
    error_count = trace_path.read_text().count("INJECTED")
    is_reported = wait_until(lambda: count_reports() >= error_count, 10)
    check_condition(is_reported, f"the member logged {count_reports()} of {error_count} errors")
    cluster.restart_nodes(member)
    missing_keys = set(keys) - set(cluster.require_success(0, "list", "job/1/").split())
    check_condition(not missing_keys, f"the keys {missing_keys} are missing")
exit_with_result("the member reported every error, and kept every commit")
