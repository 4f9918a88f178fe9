"""rootcast.torch.Store.queue_pop must return from a queue that is not empty while other processes push.

With --control the producers stop before the first pop. $ROOTCAST_PYTHON_PREFIX names a Python with PyTorch, as in
.ci/clients.
"""

import os
import shutil
import subprocess
import sys

from lib.scenario import (
    Cluster,
    abort_scenario,
    check_condition,
    collect_lines,
    exit_with_result,
    wait_for_exit,
    wait_until,
)

PYTHON = os.environ.get("ROOTCAST_PYTHON_PREFIX", os.path.expanduser("~/.cache/rootcast/python")) + "/bin/python"
PRODUCER_COUNT, POP_COUNT, TIMEOUT_SECONDS = 2, 50, 15
STORE_SOURCE = """
import datetime, itertools, sys, rootcast.torch
store = rootcast.torch.Store("job/1/", timeout=datetime.timedelta(seconds=5))
print("ready")
sys.stdin.readline()
"""
PRODUCER_SOURCE = """
for index in itertools.count():
    store.queue_push("work", b"x" * 64)
    if index == 100:
        print("pushing")
"""
CONSUMER_SOURCE = f"""
for _ in range({POP_COUNT}):
    assert store.queue_pop("work", block=False) == b"x" * 64
    print("popped")
"""


def start_worker(cluster: Cluster, source: str) -> tuple[subprocess.Popen[str], list[str]]:
    environment = {
        **cluster.build_environment(0),
        "PYTHONPATH": cluster.scratch.name + "/packages",
        "PYTHONUNBUFFERED": "1",
    }
    process = cluster.start_process(
        [PYTHON, "-W", "ignore", "-c", STORE_SOURCE + source],
        env=environment,
        cwd=cluster.scratch.name,
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
    )
    return process, collect_lines(process.stdout)


with Cluster("--brokers", "1") as cluster:
    directory = cluster.scratch.name
    shutil.copytree(os.path.join(os.environ.get("ROOTCAST_SOURCE", "."), "clients/python"), directory + "/source")
    subprocess.run(
        [
            PYTHON,
            "-m",
            "pip",
            "install",
            "--quiet",
            "--no-index",
            "--no-deps",
            "--no-build-isolation",
            "--root-user-action=ignore",
            "--target",
            directory + "/packages",
            directory + "/source",
        ],
        check=True,
    )
    producers = [start_worker(cluster, PRODUCER_SOURCE) for _ in range(PRODUCER_COUNT)]
    consumer, consumer_lines = start_worker(cluster, CONSUMER_SOURCE)
    if not wait_until(lambda: consumer_lines and all(lines for _, lines in producers), 90):
        abort_scenario("the workers did not start")
    for producer, _ in producers:
        producer.stdin.close()
    if not wait_until(lambda: all("pushing\n" in lines for _, lines in producers), 30):
        abort_scenario("the producers did not push")
    if "--control" in sys.argv:
        for producer, _ in producers:
            producer.kill()
    consumer.stdin.close()
    status = wait_for_exit(consumer, TIMEOUT_SECONDS)
    check_condition(
        status == 0,
        f"{len(consumer_lines) - 1} of {POP_COUNT} calls of queue_pop(block=False) returned within "
        f"{TIMEOUT_SECONDS} s, "
        f"and the consumer has exit status {status}",
    )
exit_with_result(f"{POP_COUNT} elements were popped")
