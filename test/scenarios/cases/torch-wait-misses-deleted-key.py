"""rootcast.torch.Store releases the same waits and barriers as a TCPStore, which the control uses."""

import os
import subprocess
import sys
import tempfile

from launcher import Cluster, wait_until
from lib.programs import import_client_package
from lib.scenario import check_condition, exit_with_result

PROGRAM = """
import sys, threading, time, uuid
from datetime import timedelta
import torch.distributed as dist
import rootcast.torch

TIMEOUT = timedelta(seconds=3)

def create_stores():
    if "--control" in sys.argv:
        store = dist.TCPStore("127.0.0.1", 0, is_master=True, wait_for_workers=False, timeout=TIMEOUT)
        return store, dist.TCPStore("127.0.0.1", store.port, timeout=TIMEOUT)
    store = rootcast.torch.Store(uuid.uuid4().hex + "/", timeout=TIMEOUT)
    return store, store.clone()

def check_wait(description, wait, steps):
    waiter, writer = create_stores()

    def run_steps():
        for step in steps:
            time.sleep(0.5)
            step(writer)

    thread = threading.Thread(target=run_steps)
    thread.start()
    try:
        wait(waiter)
    except dist.DistStoreError as error:
        print(f"{description}: {str(error)[:90]}")
    thread.join()

check_wait("wait for two keys, of which the first was set and deleted",
           lambda store: store.wait(["ready/0", "ready/1"]),
           [lambda store: store.set("ready/0", ""), lambda store: store.delete_key("ready/0"),
            lambda store: store.set("ready/1", "")])
check_wait("barrier whose count an add completed", lambda store: store.barrier("step", 2),
           [lambda store: store.add("step", 1)])
"""

with tempfile.TemporaryDirectory() as directory, Cluster("--members", "3", "--brokers", "1") as cluster:
    import_client_package(directory)
    assert wait_until(lambda: cluster.run_client(0, "put", "--sequential", "ready/", "")[0] == 0, 15)
    argv = [os.environ["ROOTCAST_PYTHON_PREFIX"] + "/bin/python", "-c", PROGRAM, *sys.argv[1:]]
    environment = {**cluster.build_environment(0), "PYTHONPATH": directory, "TORCH_CPP_LOG_LEVEL": "FATAL"}
    for line in subprocess.run(
        argv, env=environment, stdout=subprocess.PIPE, text=True, check=True
    ).stdout.splitlines():
        check_condition(False, line)
exit_with_result("both waits ended")
