"""Times the same calls through Go, C, Python and the command line. calls-go and calls.c have them in this order."""

import functools
import os
import shlex
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

from cluster import Cluster, compile_program, read_output, start_process
from rootcast import Operation, Session

KEY = "benchmark/calls/key"
SMALL, LARGE, SPARE = "benchmark/small/", "benchmark/large/", "benchmark/spare/"
CHUNKED, LARGE_VALUE_KEY = "benchmark/chunked/", "benchmark/value"
LARGE_KEY_COUNT = 10_000


def time_call(make_call: Callable[[], object]) -> float:
    start_time, call_count = time.monotonic(), 0
    while time.monotonic() - start_time < 1:
        make_call()
        call_count += 1
    return (time.monotonic() - start_time) * 1e6 / call_count


def build_calls(session: Session, value_path: Path) -> dict[str, tuple[Callable[[], object], list[str]]]:
    """Return, by name, each call in Python and its equivalent commands."""
    lease, additions, value = session.grant_lease(60), [Operation.add(KEY, 1)] * 1000, value_path.read_bytes()
    rank = f"{KEY} --rank 0 --size 1"

    def build_moves(prefix: str) -> tuple[Callable[[], object], list[str]]:
        commands = [f"move {prefix} {SPARE}", f"move {SPARE} {prefix}"]
        return lambda: (session.move(prefix, SPARE), session.move(SPARE, prefix)), commands

    return {
        "get": (lambda: session.get(KEY), [f"get {KEY}"]),
        "add": (lambda: session.add(KEY, 1), [f"add {KEY} 1"]),
        "barrier": (lambda: session.barrier(KEY, 0, 1), [f"barrier {rank}"]),
        "fence, 1 write": (lambda: session.fence(KEY, 0, 1, additions[:1]), [f"fence {rank} {KEY} 1"]),
        "fence, 1,000 writes": (lambda: session.fence(KEY, 0, 1, additions), [f"fence {rank}" + f" {KEY} 1" * 1000]),
        "allgather, 64 B": (lambda: session.allgather(KEY, 0, 1, value[:64]), [f"allgather {rank} {'x' * 64}"]),
        "allgather, 1 MiB": (lambda: session.allgather(KEY, 0, 1, value), [f"allgather {rank} --file {value_path}"]),
        "2 moves, 1 key": build_moves(SMALL),
        "2 moves, 10,000 keys": build_moves(LARGE),
        "lock and unlock": (lambda: session.lock(KEY, lease).unlock(), [f"lock {KEY} -- true"]),
        "list, last 20": (
            lambda: session.list(LARGE, reverse=True, limit=20),
            [f"list {LARGE} --values --reverse --limit 20"],
        ),
        "list, 10,000": (
            lambda: session.list(LARGE, limit=LARGE_KEY_COUNT),
            [f"list {LARGE} --values --limit {LARGE_KEY_COUNT}"],
        ),
        "count, 1": (lambda: session.count(SMALL), [f"list {SMALL} --count"]),
        "count, 10,000": (lambda: session.count(LARGE), [f"list {LARGE} --count"]),
        "list, 1,000 of 3 KB": (lambda: session.list(CHUNKED), [f"list {CHUNKED} --values"]),
        "get, 16 MiB": (lambda: session.get(LARGE_VALUE_KEY), [f"get {LARGE_VALUE_KEY}"]),
    }


def run_commands(commands: list[list[str]]) -> None:
    for command in commands:
        subprocess.run(command, stdout=subprocess.DEVNULL, check=True)


def compare_calls(cluster: Cluster, run_count: int) -> None:
    session, endpoint, directory = cluster.new_session(0), cluster.endpoints[0], Path(cluster.directory)
    keys = [KEY, SMALL + "0", *(f"{LARGE}{index:05}" for index in range(LARGE_KEY_COUNT))]
    session.commit(Operation.put(key, b"1" if key == KEY else b"x" * 64) for key in keys)
    session.commit(Operation.put(f"{CHUNKED}{index:04}", os.urandom(1500).hex().encode()) for index in range(1000))
    session.put(LARGE_VALUE_KEY, os.urandom(16 << 20))
    (directory / "value").write_bytes(b"x" * (1 << 20))
    calls = build_calls(session, directory / "value")
    c_program = compile_program(Path(__file__).resolve().with_name("calls.c"), directory)

    def time_program(program: str | Path) -> list[float]:
        with start_process(program, endpoint=endpoint) as process:
            return [float(field) for field in read_output(process).split()]

    def time_commands(commands: list[str]) -> float:
        parsed = [["rootcast", name, "--endpoint", endpoint, *rest] for name, *rest in map(shlex.split, commands)]
        return time_call(functools.partial(run_commands, parsed))

    for _ in range(run_count):
        columns = [time_program("calls-go"), time_program(c_program)]
        columns.append([time_call(make_call) for make_call, _ in calls.values()])
        columns.append([time_commands(commands) for _, commands in calls.values()])
        print(f"{'Mean in us':22}" + "".join(f"{name:>10}" for name in ["Go", "C", "Python", "Command"]))
        for name, *times in zip(calls, *columns, strict=True):
            print(f"{name:22}" + "".join(f"{mean:10.0f}" for mean in times), flush=True)
