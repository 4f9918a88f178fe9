"""Ranks that learn late of their allgather's release."""

import signal
import sys
from concurrent.futures import Executor

import pytest

from cluster import Cluster, read_output, start_process, wait_until
from rootcast import LATEST

# The value is too large for a fence, so the broker keeps the arrival for the whole timeout.
LATE_RANK = """
import rootcast
values = rootcast.Client().new_session().allgather("job/a", 0, 2, bytes(20_000), timeout=180)
print([len(value) for value in values])
"""


@pytest.mark.parametrize("is_value_lost", [False, True])
def test_late_rank_gets_its_allgather(executor: Executor, is_value_lost: bool) -> None:
    with (
        Cluster("--members=1", "--brokers=1") as cluster,
        start_process(sys.executable, "-c", LATE_RANK, endpoint=cluster.endpoints[0]) as late,
    ):
        observer = cluster.new_session(0)

        def list_keys() -> list[bytes]:
            return [entry.key for entry in observer.list("job/", LATEST)]

        wait_until(lambda: "job/a" in cluster.run_client(0, "job", "inspect", "job/")[1])
        late.send_signal(signal.SIGSTOP)
        (key,) = list_keys()
        if is_value_lost:
            observer.delete(key)
            key += b"x"  # Its deletion shows the release.
            observer.put(key, b"")
        last = executor.submit(cluster.new_session(0).allgather, "job/a", 1, 2, b"one", timeout=180)
        wait_until(lambda: key not in list_keys())
        observer.put("later", b"")
        cluster.restart_nodes(*cluster.members, *cluster.brokers)
        late.send_signal(signal.SIGCONT)
        assert read_output(late).strip() == "[20000, 3]"
        assert last.result() == [bytes(20_000), b"one"]
