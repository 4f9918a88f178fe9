"""A spawned multiprocessing child exits if its atexit handler joins a daemon thread that takes a lock periodically.

With --control, the same function runs in an ordinary subprocess.
"""

import subprocess
import sys
from pathlib import Path

from launcher import Cluster
from lib.programs import import_client_package
from lib.scenario import check_condition, exit_with_result
from lib.users import prepare_cluster

PROGRAM = """
import atexit, multiprocessing, sys, threading, time, rootcast

def flush_metrics(session, lease, is_stopped):
    while True:
        is_last_flush = is_stopped.wait(0.1)
        with session.lock("job/1/lock", lease, timeout=2):
            session.add("job/1/flush_count", 1)
        if is_last_flush:
            return

def run_child():
    session, is_stopped = rootcast.Client().new_session(), threading.Event()
    thread = threading.Thread(target=flush_metrics, args=(session, session.grant_lease(5), is_stopped), daemon=True)
    thread.start()
    atexit.register(lambda: (is_stopped.set(), thread.join()))
    time.sleep(0.5)

if __name__ == "__main__":
    if "--control" in sys.argv:
        run_child()
    else:
        child = multiprocessing.get_context("spawn").Process(target=run_child)
        child.start()
        child.join(10)
        child.kill()
        child.join()
        sys.exit(child.exitcode != 0)
"""

with Cluster("--members", "1", "--brokers", "1") as cluster:
    import_client_package(cluster.scratch_directory)
    prepare_cluster(cluster)
    program = Path(cluster.scratch_directory, "program.py")
    program.write_text(PROGRAM)
    result = subprocess.run([sys.executable, program, *sys.argv[1:]], env=cluster.build_environment(0), timeout=30)
    check_condition(result.returncode == 0, "the child did not exit within 10 s")
exit_with_result("the child exited")
