"""The manual's recipes of several steps, run from its text, lose no work if a step fails.

With --control, no step fails.
"""

import asyncio
import os
import re
import subprocess
import sys
from pathlib import Path

from launcher import Cluster
from lib.programs import import_client_package
from lib.scenario import check_condition, exit_with_result

IS_CONTROL = "--control" in sys.argv
# The command $FAULT_COMMAND prints at most its first line, and exits with 75. put does not run.
FAULT_SHELL = """rootcast() {
  if [ "$1" != "$FAULT_COMMAND" ]; then command rootcast "$@"; return; fi
  [ "$1" = put ] || command rootcast "$@" | head -n 1
  return 75
}
"""


def read_recipe(page: str, marker: str) -> str:
    text = Path(os.environ["ROOTCAST_SOURCE"], "docs", page).read_text()
    [recipe] = [block for block in re.findall(r"(?s)```\w+\n(.*?)```", text) if marker in block]
    return recipe


def run_shell(recipe: str, fault_command: str) -> int:
    variables = {"FAULT_COMMAND": "" if IS_CONTROL else fault_command, "TMPDIR": cluster.scratch_directory, "rank": "0"}
    environment = {**cluster.build_environment(0), **variables}
    argv = ["bash", "-c", FAULT_SHELL + recipe]
    return subprocess.run(argv, env=environment, cwd=cluster.scratch_directory, capture_output=True).returncode


def check_address_exchange() -> None:
    recipe = read_recipe("command-line.md", "export ROOTCAST_SESSION").replace("--size 64", "--size 1")
    has_succeeded = run_shell(recipe, "put") == 0
    has_address = session.count("job/42/1/address/", rootcast.LATEST) == 1
    check_condition(has_succeeded == has_address, "the rank passed the barrier without its address")


def check_export_and_import() -> None:
    session.delete_prefix("job/42/")
    for key in ("job/42/a", "job/42/b"):
        session.put(key, b"")
    with Cluster("--members", "1", "--brokers", "1") as other:
        endpoint = other.brokers[0]["endpoint"]
        recipe = read_recipe("command-line.md", "rootcast import").replace("/other/store/broker.sock", endpoint)
        has_succeeded = run_shell(recipe, "export") == 0
        key_count = rootcast.Client(endpoint).new_session().count("job/42/")
    check_condition(key_count == (2 if has_succeeded else 0), f"the recipe imported {key_count} of 2 keys")


async def wait_for_count(prefix: str, expected: int) -> None:
    while session.count(prefix, rootcast.LATEST) != expected:
        await asyncio.sleep(0.01)


async def check_scheduler() -> None:
    """The first scheduler loses its lock between two events, and the second is canceled."""
    namespace: dict = {}
    exec(read_recipe("python.md", "async def run_scheduler"), namespace)
    first = asyncio.create_task(namespace["run_scheduler"]())
    session.put_sequential("events/", b"")
    await wait_for_count("seen/", 1)
    if not IS_CONTROL:
        session.delete_prefix("locks/scheduler/")
        session.put_sequential("events/", b"")
        [error] = await asyncio.gather(first, return_exceptions=True)
        check_condition(isinstance(error, rootcast.ConditionFailedError), f"the former holder ended with {error!r}")
        check_condition(session.count("seen/", rootcast.LATEST) == 1, "the former holder processed an event")
    first.cancel()
    for _ in range(2):
        scheduler = asyncio.create_task(namespace["run_scheduler"]())
        session.put_sequential("events/", b"")
        await wait_for_count("seen/", session.count("events/"))
        scheduler.cancel()
        await asyncio.wait([scheduler])
    await wait_for_count("locks/", 0)


with Cluster("--members", "1", "--brokers", "1") as cluster:
    rootcast = import_client_package(cluster.scratch_directory)
    os.environ["ROOTCAST_ENDPOINT"] = cluster.brokers[0]["endpoint"]
    session = rootcast.Client().new_session()
    check_address_exchange()
    check_export_and_import()
    asyncio.run(asyncio.wait_for(check_scheduler(), 60))
exit_with_result("no recipe lost work")
