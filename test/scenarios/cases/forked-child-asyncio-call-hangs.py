"""A forked child may use its parent's asyncio client, and a call ends at its timeout (docs/python.md).

The child runs the event loop that it inherited, while the parent only waits for it. With --control it runs a new loop.
"""

import asyncio
import importlib
import multiprocessing
import sys

from launcher import Cluster
from lib.programs import import_client_package
from lib.scenario import check_condition, exit_with_result


def write_key() -> None:
    child_loop = asyncio.new_event_loop() if "--control" in sys.argv else loop
    child_loop.run_until_complete(asyncio.wait_for(session.put("job/1/child", b"written", timeout=2), 3))


with Cluster("--members", "1", "--brokers", "1") as cluster:
    import_client_package(cluster.scratch_directory)
    loop = asyncio.new_event_loop()
    connecting = importlib.import_module("rootcast.asyncio").connect(cluster.brokers[0]["endpoint"])
    session = loop.run_until_complete(connecting).new_session()
    loop.run_until_complete(session.put("job/1/parent", b"written"))
    child = multiprocessing.get_context("fork").Process(target=write_key)
    child.start()
    child.join(8)
    value = cluster.run_client(0, "get", "job/1/child")[1]
    check_condition(child.exitcode is not None, f"the child's put still runs after 8 s, and its key is {value!r}")
    check_condition(not child.exitcode, f"the child exited with {child.exitcode}")
    child.kill()
exit_with_result("the child's call returned")
