"""The calls of rootcast.asyncio across fork and exit. .ci/clients also runs this on the oldest CPython."""

import sys

import pytest

from cluster import Cluster, read_output, start_process

FORKING_PROGRAM = """
import asyncio, os, signal, sys, warnings
import rootcast.asyncio

async def hold_lock(session, has_lock):
    async with await session.grant_lease(60) as lease, await session.lock(sys.argv[1] + "/lock", lease):
        has_lock.set()
        return await session.barrier(sys.argv[1], 0, 2)

async def run_parent():
    session, has_lock = (await rootcast.asyncio.connect()).new_session(), asyncio.Event()
    waiter = asyncio.create_task(hold_lock(session, has_lock))
    await has_lock.wait()
    child = os.fork()
    signal.alarm(30)
    if child == 0:
        sys.exit(0)
    assert os.WIFEXITED(os.waitpid(child, 0)[1])
    assert await session.count(sys.argv[1] + "/lock/", rootcast.LATEST) == 1
    assert await session.barrier(sys.argv[1], 1, 2) == await waiter

warnings.simplefilter("ignore")
asyncio.run(run_parent())
"""

EXITING_PROGRAM = """
import asyncio, atexit, signal, sys
import rootcast.asyncio

signal.alarm(30)
atexit.register(lambda: print(asyncio.run(session.add(sys.argv[1], 1))))
session = asyncio.run(rootcast.asyncio.connect()).new_session()
"""

INHERITING_PROGRAM = """
import asyncio, os, signal, sys, warnings
import rootcast.asyncio

warnings.simplefilter("ignore")
loop = asyncio.new_event_loop()
session = loop.run_until_complete(rootcast.asyncio.connect()).new_session()
if os.fork() == 0:
    signal.alarm(30)
    print(loop.run_until_complete(session.add(sys.argv[1], 1)), flush=True)
    os._exit(0)
os.wait()
"""

INTERRUPTED_PROGRAM = """
import asyncio, signal, sys, time
import rootcast.asyncio

async def exit_beside_result():
    time.sleep(0.3)
    await asyncio.sleep(0)
    sys.exit(0)

async def run_tasks():
    session = (await rootcast.asyncio.connect()).new_session()
    async with await session.grant_lease(60):
        await asyncio.gather(session.put(sys.argv[1], b""), exit_beside_result())

signal.alarm(30)
asyncio.run(run_tasks())
"""


@pytest.mark.parametrize(
    ("program", "expected"),
    [(FORKING_PROGRAM, ""), (EXITING_PROGRAM, "1\n"), (INHERITING_PROGRAM, "1\n"), (INTERRUPTED_PROGRAM, "")],
    ids=["fork", "exit", "inherited loop", "exit in a task"],
)
def test_calls_continue(cluster: Cluster, key: str, program: str, expected: str) -> None:
    with start_process(sys.executable, "-c", program, key, endpoint=cluster.endpoints[0]) as process:
        assert read_output(process) == expected
