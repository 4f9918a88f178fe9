"""A task's sys.exit ends a program that uses rootcast.asyncio, and its async with blocks release the lock.

Another task's put finishes while the exiting task computes. With --control, the loop has first received that result.
"""

import sys

from launcher import Cluster
from lib.programs import import_client_package
from lib.scenario import check_condition, exit_with_result, wait_for_exit
from lib.users import prepare_cluster

PROGRAM = """
import asyncio, sys, time
import rootcast.asyncio

async def run_step():
    time.sleep(0.3)
    await asyncio.sleep(0.1 if "--control" in sys.argv else 0)
    sys.exit(7)

async def run_job():
    session = (await rootcast.asyncio.connect()).new_session()
    async with await session.grant_lease(ttl=2) as lease, await session.lock("locks/job", lease):
        await asyncio.gather(session.put("job/1/progress", b"1"), run_step())

asyncio.run(run_job())
"""

with Cluster("--members", "1", "--brokers", "1") as cluster:
    import_client_package(cluster.scratch_directory)
    prepare_cluster(cluster)
    environment = {**cluster.build_environment(0), "PYTHONPATH": cluster.scratch_directory}
    job = cluster.start_process([sys.executable, "-c", PROGRAM, *sys.argv[1:]], env=environment)
    status = wait_for_exit(job, 8)
    contender_count = cluster.require_success(0, "list", "locks/job/", "--count")
    check_condition(status is not None, f"the program still runs after 8 s, and its lock has {contender_count} key")
    check_condition(status in (None, 7), f"the program exited with {status}")
exit_with_result("the program exited")
