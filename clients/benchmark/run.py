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
from typing import TypeVar

import torch.distributed as dist
from torch.distributed.elastic.utils.store import barrier, synchronize

import rootcast.torch
from calls import compare_calls
from cluster import Cluster

TIMEOUT = timedelta(seconds=600)

Pattern = Callable[[dist.Store, int, int], None]
Connection = TypeVar("Connection")


def broadcast_id(store: dist.Store, rank: int, size: int) -> None:
    """As in the start of NCCL, every rank reads the 128-byte ID of rank 0. All then pass PyTorch's store barrier."""
    if rank == 0:
        store.set("id", "x" * 128)
    assert store.get("id") == b"x" * 128
    barrier(store, size, "started", TIMEOUT.seconds)


def join_group(store: dist.Store, rank: int, size: int) -> None:
    """broadcast_id after the agreement on a new prefix that init_method="rootcast://" makes. A TCPStore needs none."""
    if isinstance(store, rootcast.torch.Store):
        store = rootcast.torch.Store(store._agree_on_group_prefix(rank, size), store._client, TIMEOUT)
    broadcast_id(store, rank, size)


def gather_addresses(store: dist.Store, rank: int, size: int) -> None:
    """Every rank publishes 64 bytes and reads those of all, with PyTorch's own function."""
    addresses = synchronize(store, b"%064d" % rank, rank, size, "address/", TIMEOUT.seconds)
    assert addresses == list_addresses(size)


@functools.cache
def list_addresses(size: int) -> list[bytes]:
    return [b"%064d" % rank for rank in range(size)]


def time_rendezvous(
    connect_store: Callable[[int], Connection],
    pattern: Callable[[Connection, int, int], None],
    size: int,
    process_count: int,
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


def compare_allgather(cluster: Cluster, size: int, process_count: int) -> None:
    """Every rank gets the 64 bytes of all ranks: by allgather, by a listing, and from one appended value."""
    prefix = f"job/{uuid.uuid4().hex[:8]}/"
    expected = list_addresses(size)

    def connect_session(process_index: int) -> rootcast.Session:
        return cluster.new_session(process_index % len(cluster.endpoints))

    def call_allgather(session: rootcast.Session, rank: int, size: int) -> None:
        assert session.allgather(prefix + "allgather", rank, size, expected[rank]) == expected

    def put_and_list(session: rootcast.Session, rank: int, size: int) -> None:
        session.put(f"{prefix}address/{rank:08}", expected[rank])
        session.barrier(prefix + "listed", rank, size)
        assert [entry.value for entry in session.list(prefix + "address/")] == expected

    def append_and_get(session: rootcast.Session, rank: int, size: int) -> None:
        session.append(prefix + "addresses", expected[rank])
        session.barrier(prefix + "appended", rank, size)
        assert len(session.get(prefix + "addresses").value) == size * len(expected[0])

    for pattern in call_allgather, put_and_list, append_and_get:
        seconds = time_rendezvous(connect_session, pattern, size, process_count)
        print(f"{pattern.__name__}, {size} ranks: {seconds:.3f} s", flush=True)
    cluster.new_session(0).delete_prefix(prefix)


def run_benchmark() -> None:
    patterns = {"broadcast": broadcast_id, "group": join_group, "gather": gather_addresses}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="+", choices=["calls", "allgather", *patterns])
    parser.add_argument("--ranks", nargs="+", type=int, default=[64, 1024, 4096])
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--brokers", type=int, default=8)
    parser.add_argument("--processes", type=int, default=64, help="number of processes that share the ranks")
    arguments = parser.parse_args()
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with Cluster(f"--brokers={arguments.brokers}") as cluster:
        for name in arguments.names:
            if name == "calls":
                compare_calls(cluster, arguments.runs)
                continue
            for size in sorted(arguments.ranks * arguments.runs):
                process_count = min(arguments.processes, size)
                if name == "allgather":
                    compare_allgather(cluster, size, process_count)
                else:
                    compare_rendezvous(cluster, patterns[name], size, process_count)


if __name__ == "__main__":
    run_benchmark()
