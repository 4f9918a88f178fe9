"""Times calls beside the Go client, or a PyTorch rendezvous beside TCPStore. Run it with `.ci/clients benchmark`."""

import argparse
import functools
import gc
import multiprocessing
import resource
import threading
import time
import uuid
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta
from pathlib import Path

import torch.distributed as dist
from torch.distributed.elastic.utils.store import barrier, synchronize

import rootcast.torch
from cluster import Cluster, compile_program, read_output, start_process

RUN_COUNT = 3
KEY = "benchmark/calls/key"
TIMEOUT = timedelta(seconds=600)

Pattern = Callable[[dist.Store, int, int], None]


def time_call(make_call: Callable[[], object]) -> float:
    start_time, call_count = time.monotonic(), 0
    while time.monotonic() - start_time < 1:
        make_call()
        call_count += 1
    return (time.monotonic() - start_time) * 1e6 / call_count


def compare_calls(cluster: Cluster) -> None:
    session = cluster.new_session(0)
    session.add(KEY, 1)
    calls = (
        lambda: session.get(KEY),
        lambda: session.add(KEY, 1),
        lambda: session.barrier(KEY, 0, 1),
        lambda: session.fence(KEY, 0, 1, [rootcast.Operation.add(KEY, 1)]),
    )
    c_program = compile_program(Path(__file__).resolve().with_name("calls.c"), Path(cluster.directory))
    row_format = "{:6} get {:6.1f} us, add {:6.0f} us, barrier {:6.0f} us, fence {:6.0f} us"
    for _ in range(RUN_COUNT):
        for language, program in [("Go", "calls-go"), ("C", str(c_program))]:
            with start_process(program, endpoint=cluster.endpoints[0]) as process:
                print(row_format.format(language, *map(float, read_output(process).split())))
        print(row_format.format("Python", *map(time_call, calls)), flush=True)


def broadcast_id(store: dist.Store, rank: int, size: int) -> None:
    """As in the start of NCCL, every rank reads the 128-byte ID of rank 0. All then pass PyTorch's store barrier."""
    if rank == 0:
        store.set("id", "x" * 128)
    assert store.get("id") == b"x" * 128
    barrier(store, size, "started", TIMEOUT.seconds)


def gather_addresses(store: dist.Store, rank: int, size: int) -> None:
    """Every rank publishes 64 bytes and reads those of all, with PyTorch's own function."""
    addresses = synchronize(store, b"%064d" % rank, rank, size, "address/", TIMEOUT.seconds)
    assert addresses == list_addresses(size)


@functools.cache
def list_addresses(size: int) -> list[bytes]:
    return [b"%064d" % rank for rank in range(size)]


def time_rendezvous(
    connect_store: Callable[[int], dist.Store], pattern: Pattern, size: int, process_count: int
) -> float:
    """Return the seconds from the first connect to the last return. Each rank has a thread and a connection."""
    context = multiprocessing.get_context("fork")
    process_barrier, intervals = context.Barrier(process_count), context.Queue()

    def run_process(process_index: int) -> None:
        ranks, stores = range(process_index, size, process_count), []

        def wait_for_processes() -> None:
            process_barrier.wait(TIMEOUT.seconds)

        thread_barrier = threading.Barrier(len(ranks), wait_for_processes)

        def run_rank(rank: int) -> tuple[float, float]:
            thread_barrier.wait()
            start_time, store = time.monotonic(), connect_store(process_index)
            stores.append(store)  # disconnecting is not timed
            pattern(store, rank, size)
            return start_time, time.monotonic()

        with ThreadPoolExecutor(len(ranks)) as executor:
            intervals.put(list(executor.map(run_rank, ranks)))
            wait_for_processes()

    gc.freeze()  # a collection in a forked child would copy all of PyTorch's objects
    processes = [context.Process(target=run_process, args=[index], daemon=True) for index in range(process_count)]
    for process in processes:
        process.start()
    times: list[float] = [each for _ in processes for pair in intervals.get(timeout=TIMEOUT.seconds) for each in pair]
    for process in processes:
        process.join()
    return max(times) - min(times)


def compare_rendezvous(cluster: Cluster, pattern: Pattern, size: int, process_count: int) -> None:
    prefix = f"job/{uuid.uuid4().hex[:8]}/"

    def connect_to_rootcast(process_index: int) -> dist.Store:
        client = rootcast.Client(cluster.endpoints[process_index % len(cluster.endpoints)])
        return rootcast.torch.Store(prefix, client, TIMEOUT)

    rootcast_seconds = time_rendezvous(connect_to_rootcast, pattern, size, process_count)
    cluster.new_session(0).delete_prefix(prefix)
    server = dist.TCPStore("127.0.0.1", 0, is_master=True, wait_for_workers=False)

    def connect_to_tcp_store(_: int) -> dist.Store:
        return dist.TCPStore("127.0.0.1", server.port, timeout=TIMEOUT, wait_for_workers=False)

    tcp_seconds = time_rendezvous(connect_to_tcp_store, pattern, size, process_count)
    print(
        f"{pattern.__name__}, {size} ranks: Rootcast {rootcast_seconds:.3f} s, TCPStore {tcp_seconds:.3f} s", flush=True
    )


def run_benchmark() -> None:
    patterns = {"broadcast": broadcast_id, "gather": gather_addresses}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="+", choices=["calls", *patterns])
    parser.add_argument("--ranks", nargs="+", type=int, default=[64, 1024, 4096])
    parser.add_argument("--brokers", type=int, default=8)
    parser.add_argument("--processes", type=int, default=64, help="number of processes that share the ranks")
    arguments = parser.parse_args()
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with Cluster(f"--brokers={arguments.brokers}") as cluster:
        for name in arguments.names:
            if name == "calls":
                compare_calls(cluster)
                continue
            for size in sorted(arguments.ranks * RUN_COUNT):
                compare_rendezvous(cluster, patterns[name], size, min(arguments.processes, size))


if __name__ == "__main__":
    run_benchmark()
