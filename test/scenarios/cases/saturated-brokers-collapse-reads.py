"""160 brokers that share one core complete at least a third of the 190,000 reads a second that rootcast-bench offers.

They complete over two thirds if the generator has no limit on the calls in flight. The case needs five idle cores.
With --control, it offers 20,000 reads a second.
"""

import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path

from launcher import wait_until
from lib.scenario import abort_scenario, check_condition, exit_with_result

BROKER_COUNT = 160
OFFERED_RATE = 20_000 if "--control" in sys.argv else 190_000
cores = sorted(os.sched_getaffinity(0))


def list_node_ids(command: str) -> list[int]:
    """Return the processes that run this rootcast command. The scenario has its own PID namespace."""
    result = subprocess.run(["pgrep", "-f", f"/rootcast {command} "], capture_output=True, text=True, check=False)
    return [int(word) for word in result.stdout.split()]


def pin_process(process_id: int, core_ids: list[int]) -> None:
    core_list = ",".join(map(str, core_ids))
    subprocess.run(["taskset", "-apc", core_list, str(process_id)], stdout=subprocess.DEVNULL, check=True)


def measure_read_rate(bench_path: str) -> float:
    flags = f"--json --brokers {BROKER_COUNT} --fanout 40 --sessions 9000 --keys 300000 --commit-rate 1500"
    flags += f" --read-rate {OFFERED_RATE} --warmup 5s --duration 20s"
    argv = [bench_path, "run", "--rootcast-binary", os.environ["ROOTCAST_BIN"] + "/rootcast", *flags.split()]
    with subprocess.Popen(argv, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as bench:
        if not wait_until(lambda: len(list_node_ids("broker")) == BROKER_COUNT, 30):
            abort_scenario("the brokers did not start")
        for command, core_ids in (("member", cores[:1]), ("broker", cores[1:2])):
            for process_id in list_node_ids(command):
                pin_process(process_id, core_ids)
        pin_process(bench.pid, cores[2:5])
        return json.load(bench.stdout)["reads_per_s"]


if len(cores) < 5:
    abort_scenario(f"{len(cores)} cores are available, expected at least 5")
with tempfile.TemporaryDirectory() as directory:
    source_directory = Path(__file__).resolve().parents[3]
    subprocess.run(["go", "-C", source_directory, "build", "-o", directory, "./cmd/rootcast-bench"], check=True)
    read_rate = measure_read_rate(directory + "/rootcast-bench")
message = f"the brokers completed {read_rate:.0f} of {OFFERED_RATE} reads a second"
check_condition(read_rate >= OFFERED_RATE / 3, message)
exit_with_result(message)
