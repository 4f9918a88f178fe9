"""The manual's worker loop skips no job if a move whose outcome was unknown applies after the loop's restart.

The worker's node is cut off during the first job. The bytes of its old connections arrive after the next claim, as
TCP's retransmissions can. With --control, they are dropped.
"""

import contextlib
import os
import re
import socket
import subprocess
import sys
import threading
import time
from pathlib import Path

from launcher import Cluster, wait_until
from lib.proxy import start_proxy
from lib.scenario import check_condition, exit_with_result

MANUAL = Path(os.environ["ROOTCAST_SOURCE"], "docs/command-line.md").read_text()
LOOP = re.search(r"^running=.*?^done$", MANUAL, re.DOTALL | re.MULTILINE)[0]
# Each claim waits until the test has seen it.
HOOK = """rootcast() {
  command rootcast "$@" || return
  if [ "$2" = jobs/pending/ ] && [ -e cut ]; then touch claimed; sleep 3; fi
}
"""
is_healed, is_retransmitted = threading.Event(), threading.Event()


def copy_stream(source: socket.socket, destination: socket.socket, is_to_member: bool) -> None:
    was_cut = False
    with contextlib.suppress(OSError):
        while data := source.recv(65536):
            was_cut = was_cut or ((directory / "cut").exists() and not is_healed.is_set())
            if was_cut and (not is_to_member or "--control" in sys.argv):
                continue
            if was_cut:
                is_retransmitted.wait()
            destination.sendall(data)
    destination.shutdown(socket.SHUT_WR)


def start_loop() -> subprocess.Popen:
    return cluster.start_process(["bash", "-c", HOOK + LOOP], env=cluster.build_environment(0), cwd=directory)


with Cluster("--members", "1", "--brokers", "1") as cluster:
    directory = Path(cluster.scratch_directory)
    cluster.restart_nodes(*cluster.brokers, flags=[start_proxy(cluster.members[0], copy_stream)])
    for job in ("touch cut", "touch second"):
        cluster.require_success(0, "put", "--sequential", "jobs/pending/", job)
    assert start_loop().wait(60) != 0
    is_healed.set()
    cluster.require_success(0, "list", "jobs/")
    worker = start_loop()
    assert wait_until((directory / "claimed").exists, 30)
    is_retransmitted.set()
    status = worker.wait(60)
    time.sleep(1)
    keys = cluster.require_success(0, "list", "jobs/").split()
    check_condition((directory / "second").exists(), f"the second job never ran: status {status}, keys {keys}")
exit_with_result("both jobs ran")
