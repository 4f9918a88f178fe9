import asyncio
import functools
import inspect
import os
import resource
import threading
import time
from collections.abc import Awaitable, Callable, Coroutine
from typing import Any, TypeAlias

import pytest

import rootcast
import rootcast.asyncio
from cluster import Cluster, wait_until
from rootcast import LATEST, Operation
from rootcast.asyncio import Session

Test: TypeAlias = Callable[[Session], Coroutine[Any, Any, None]]
Runner: TypeAlias = Callable[[Test], None]


def count_descriptors() -> int:
    return len(os.listdir("/proc/self/fd"))


@pytest.fixture
def run_test(cluster: Cluster) -> Runner:
    """Run a coroutine function with a session, and check that its client leaves no thread or descriptor."""

    async def run_with_session(test: Test) -> None:
        async with await rootcast.asyncio.connect(cluster.endpoints[0]) as client:
            await asyncio.wait_for(test(client.new_session()), 120)

    def run_and_check_leaks(test: Test) -> None:
        descriptor_count = count_descriptors()
        asyncio.run(run_with_session(test))
        wait_until(lambda: all(thread.name != "rootcast" for thread in threading.enumerate()))
        assert count_descriptors() <= descriptor_count

    return run_and_check_leaks


async def cancel_task(task: "asyncio.Future[Any]") -> None:
    task.cancel()
    with pytest.raises(asyncio.CancelledError):
        await task


async def start_task(awaitable: Awaitable[object]) -> "asyncio.Future[Any]":
    task = asyncio.ensure_future(awaitable)
    await asyncio.sleep(0)
    return task


async def wait_for_missing_ranks(join: Callable[..., Awaitable[object]], expected: list[int]) -> None:
    """Arrive as rank 1 of 3 until a timeout reports the expected ranks."""
    while True:
        with pytest.raises(rootcast.BarrierAbortedError) as failure:
            await join(1, timeout=0.5)
        if failure.value.missing_ranks == expected:
            return


def test_session_has_each_blocking_call() -> None:
    for name, method in inspect.getmembers(rootcast.Session, inspect.isfunction):
        if not name.startswith("_"):
            expected, actual = inspect.signature(method), inspect.signature(getattr(Session, name))
            assert [(each.name, each.kind, each.default) for each in actual.parameters.values()] == [
                (each.name, each.kind, each.default) for each in expected.parameters.values()
            ]


def test_calls_return_results_and_errors(run_test: Runner, prefix: str, key: str) -> None:
    async def test(session: Session) -> None:
        with pytest.raises(rootcast.NotFoundError):
            await session.get(key)
        assert sorted(await asyncio.gather(*(session.add(key, 1) for _ in range(20)))) == list(range(1, 21))
        gathers = (session.allgather(prefix + "gather", rank, 2, b"%d" % rank) for rank in range(2))
        assert await asyncio.gather(*gathers) == [[b"0", b"1"]] * 2
        async with await session.grant_lease(10) as lease, await session.lock(prefix + "lock", lease) as lock:
            await session.commit([Operation.put(key, b"", lease_id=lease.id)], [lock.condition])
        assert await session.list(prefix) == []
        keys = [await session.put_sequential(prefix, b"") for _ in range(3)]
        async for entry in session.follow_sequence(prefix):
            assert entry.key == keys.pop(0)
            if not keys:
                break

    run_test(test)


@pytest.mark.parametrize("kind", ["barrier", "fence", "allgather"])
def test_canceled_rank_withdraws(run_test: Runner, key: str, kind: str) -> None:
    async def test(session: Session) -> None:
        def join(rank: int, timeout: float = 600) -> Awaitable[object]:
            if kind == "allgather":
                return session.allgather(key, rank, 3, b"%d" % rank, timeout=timeout)
            writes = [Operation.put(f"{key}/{rank}", b"")] if kind == "fence" else []
            return session.fence(key, rank, 3, writes, timeout=timeout)

        task = await start_task(join(0))
        await wait_for_missing_ranks(join, [2])
        await cancel_task(task)
        await wait_for_missing_ranks(join, [0, 2])
        first, *others = await asyncio.gather(*map(join, range(3)))
        assert others == [first] * 2

    run_test(test)


def test_cancellation_loses_no_completed_result(run_test: Runner, peer: rootcast.Session, key: str) -> None:
    """The blocking calls of peer stop the event loop, so each task is canceled after its call has succeeded."""

    async def test(session: Session) -> None:
        task = await start_task(session.barrier(key, 0, 2))
        token = peer.barrier(key, 1, 2)
        wait_until(lambda: session.token.version >= token.version)
        await cancel_task(task)
        assert await session.barrier(key, 0, 2, timeout=5) == token

        watch = session.watch(key)
        assert (await watch.read_batch()).is_reset
        task = await start_task(watch.read_batch())
        token = peer.put(key, b"changed")
        wait_until(lambda: session.token.version >= token.version)
        await cancel_task(task)
        assert (await watch.read_batch(5)).entries[0].value == b"changed"

    run_test(test)


def test_canceled_lock_leaves_its_queue(run_test: Runner, prefix: str) -> None:
    async def test(session: Session) -> None:
        async with await session.grant_lease(60) as lease:
            async with await session.lock(prefix, lease):
                waiter = await start_task(session.lock(prefix, lease))
                while await session.count(prefix, LATEST) < 2:
                    await asyncio.sleep(0.01)
                await cancel_task(waiter)
                assert await session.count(prefix, LATEST) == 1
            # These cancellations arrive during the commit, during the listing, and after the lock was acquired.
            for delay in [0, 0.0005, 0.001, 0.002, 0.005, 0.3]:
                contender = await start_task(session.lock(prefix, lease))
                time.sleep(delay)
                await cancel_task(contender)
                assert await session.count(prefix, LATEST) == 0
                lease.check()

    run_test(test)


def test_waits_are_canceled_at_a_paused_broker(run_test: Runner, cluster: Cluster, key: str) -> None:
    async def test(session: Session) -> None:
        with cluster.pause_broker(0):
            waits = session.wait_for_key(key, timeout=600), anext(session.watch(key)), anext(session.follow(key))
            for wait in waits:
                await cancel_task(await start_task(wait))
            await cancel_task(await start_task(rootcast.asyncio.connect(cluster.endpoints[0], timeout=600)))
        await session.put(key, b"")

    run_test(test)


def test_thousands_of_waits_block_no_call(
    run_test: Runner, prefix: str, key: str, request: pytest.FixtureRequest
) -> None:
    limits = resource.getrlimit(resource.RLIMIT_NOFILE)
    request.addfinalizer(functools.partial(resource.setrlimit, resource.RLIMIT_NOFILE, limits))
    resource.setrlimit(resource.RLIMIT_NOFILE, (1024, limits[1]))

    async def test(session: Session) -> None:
        released = [await start_task(session.wait_for_key(key, timeout=600)) for _ in range(1000)]
        canceled = [await start_task(session.wait_for_key(f"{key}/{index}", timeout=600)) for index in range(1000)]
        assert await session.add(prefix + "count", 1) == 1
        assert not any(task.done() for task in released + canceled)
        await session.put(key, b"value")
        assert {entry.value for entry in await asyncio.gather(*released)} == {b"value"}
        await asyncio.gather(*map(cancel_task, canceled))

    run_test(test)


def test_close_ends_a_wait(cluster: Cluster, key: str) -> None:
    async def test() -> None:
        async with await rootcast.asyncio.connect(cluster.endpoints[0]) as client:
            task = await start_task(client.new_session().wait_for_key(key))
        with pytest.raises(rootcast.ClosedError):
            await task

    asyncio.run(test())


def test_closed_lease_ends_its_wait(run_test: Runner, prefix: str) -> None:
    async def test(session: Session) -> None:
        async with await session.grant_lease(60) as holder_lease, await session.lock(prefix, holder_lease):
            lease = await session.grant_lease(60)
            waiter = await start_task(session.lock(prefix, lease, timeout=20))
            while await session.count(prefix, LATEST) < 2:
                await asyncio.sleep(0.01)
            await lease.close()
            with pytest.raises(rootcast.ClosedError):
                await waiter
            assert await session.count(prefix, LATEST) == 1

    run_test(test)


def test_failed_unlock_continues_and_keeps_lease(slow_cluster: Cluster, prefix: str) -> None:
    async def test() -> None:
        async with await rootcast.asyncio.connect(slow_cluster.endpoints[0], timeout=1) as client:
            session = client.new_session()
            lease = await session.grant_lease(60, timeout=60)
            lock = await session.lock(prefix, lease, timeout=60)
            with slow_cluster.kill_broker(0):
                await cancel_task(await start_task(lock.__aexit__()))
            await session.lock(prefix, lease, timeout=60)

    asyncio.run(test())
