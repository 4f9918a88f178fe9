"""rootcast.torch.Store must answer like TCPStore. --control runs the same calls on a TCPStore.

$ROOTCAST_PYTHON_PREFIX names a Python with PyTorch, as in .ci/clients.
"""

import os
import shutil
import subprocess
import sys

from lib.scenario import Cluster, check_condition, exit_with_result

PYTHON = os.environ.get("ROOTCAST_PYTHON_PREFIX", os.path.expanduser("~/.cache/rootcast/python")) + "/bin/python"
CLIENT_SOURCE = """
import sys, time, uuid
from datetime import timedelta
import rootcast.torch, torch.distributed as dist

TIMEOUT, IS_CONTROL = timedelta(seconds=2), "--control" in sys.argv

def create_store():
    if IS_CONTROL:
        return dist.TCPStore("127.0.0.1", 0, is_master=True, wait_for_workers=False, timeout=TIMEOUT)
    return rootcast.torch.Store(uuid.uuid4().hex + "/", timeout=TIMEOUT)

def check_call(name, expected, call):
    try:
        actual = call(create_store())
    except Exception as error:
        actual = error
    if actual != expected:
        print(f"{name}: expected {expected!r}, got {actual!r}")

def connect_to_absent_server(_):
    start_time = time.monotonic()
    try:
        if IS_CONTROL:
            dist.TCPStore("127.15.0.1", 1, timeout=TIMEOUT)
        else:
            rootcast.torch.Store("job/1/", "absent.sock", TIMEOUT)
    except Exception as error:
        return {"is DistError": isinstance(error, dist.DistError), "within 20 s": time.monotonic() < start_time + 20}

check_call("set, queue_push, queue_pop and check of one key", (b"item", True),
           lambda store: (store.set("work", "ready"), store.queue_push("work", "item"),
                          store.queue_pop("work"), store.check(["work"]))[2:])
check_call("queue_len after delete_key", 1,
           lambda store: (store.queue_push("work", "item"), store.delete_key("work"), store.queue_len("work"))[2])
check_call("key of type bytes", b"1", lambda store: (store.set(b"key", b"1"), store.get(b"key"))[1])
check_call("absent server with a timeout of 2 s", {"is DistError": True, "within 20 s": True}, connect_to_absent_server)
"""

with Cluster("--brokers", "1") as cluster:
    directory = cluster.scratch.name
    shutil.copytree(os.path.join(os.environ.get("ROOTCAST_SOURCE", "."), "clients/python"), directory + "/source")
    subprocess.run(
        [
            PYTHON,
            "-m",
            "pip",
            "install",
            "--quiet",
            "--no-index",
            "--no-deps",
            "--no-build-isolation",
            "--root-user-action=ignore",
            "--target",
            directory + "/packages",
            directory + "/source",
        ],
        check=True,
    )
    environment = {
        **cluster.build_environment(0),
        "PYTHONPATH": directory + "/packages",
        "RES_OPTIONS": "attempts:0",
        "TORCH_CPP_LOG_LEVEL": "FATAL",
    }
    output = subprocess.run(
        [PYTHON, "-c", CLIENT_SOURCE, *sys.argv[1:]],
        env=environment,
        cwd=directory,
        stdout=subprocess.PIPE,
        text=True,
        check=True,
    ).stdout
    for line in output.splitlines():
        check_condition(False, line)
exit_with_result("all calls have TCPStore's results")
