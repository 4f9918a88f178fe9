"""After the documented CA rotation, a running Go scheduler can neither start nor end a job.

With --control, the rotation is omitted.
"""

import os
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

from lib.scenario import check_condition, exit_with_result
from lib.started_deployment import Deployment, require_success

IS_CONTROL = "--control" in sys.argv


def build_go_program(directory: str) -> str:
    """Build the Go program in the directory of this script's name against $ROOTCAST_SOURCE, and return its path."""
    source = os.path.abspath(os.environ.get("ROOTCAST_SOURCE", "."))
    shutil.copy(os.path.abspath(__file__).removesuffix(".py") + "/main.go", directory)
    shutil.copy(source + "/go.sum", directory)
    Path(directory, "go.mod").write_text(
        f"module scenario\ngo 1.26.0\nrequire holloway.example/rootcast v0.0.0\nreplace "
        f"holloway.example/rootcast => {source}\n"
    )
    subprocess.run(["go", "build", "-mod=mod", "-o", "program", "."], cwd=directory, check=True)
    return directory + "/program"


def run_job(scheduler: subprocess.Popen[str], label: str) -> None:
    print(f"job/{label}/", file=scheduler.stdin, flush=True)
    result = scheduler.stdout.readline().strip()
    check_condition(result == "ok", f"after step {label}: {result}")


with Deployment() as store:
    store.wait_for_members()
    require_success(store.run_admin("cert", "issue", "scheduler", "--scheduler-prefix", "job/"))
    # Each step replaces this file, which stands for the copy to the scheduler's machine.
    credentials_file = store.directory + "/credentials/scheduler.pem"
    argv = [build_go_program(store.directory), store.cluster_file, credentials_file]
    with subprocess.Popen(argv, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as scheduler_process:
        run_job(scheduler_process, "init")
        for step in ("trust", "reissue", "drop"):
            if not IS_CONTROL:
                require_success(store.run_admin("cert", "rotate-ca", step))
            for process in store.processes.values():
                process.send_signal(signal.SIGHUP)
            time.sleep(1)
            require_success(store.run_admin("job", "end", "job/unused/", "--credentials", credentials_file))
            run_job(scheduler_process, step)
exit_with_result("the scheduler started and ended a job after each step")
