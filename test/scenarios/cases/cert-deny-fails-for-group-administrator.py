"""An administrator with write access to the cluster file and its directory must be able to deny a certificate.

The files belong to root, and the administrator is in their group. With --control, the administrator owns the
cluster file.
"""

import os
import subprocess
import sys

from lib.machines import Machines
from lib.scenario import check_condition, exit_with_result

ADMINISTRATOR_ID = 54321

with Machines("kv1", "kv2", "kv3") as cluster:
    cluster.start_store()
    subprocess.run(["chgrp", "-R", str(ADMINISTRATOR_ID), cluster.scratch_directory], check=True)
    subprocess.run(["chmod", "-R", "g+rwX", cluster.scratch_directory], check=True)
    if "--control" in sys.argv:
        os.chown(cluster.cluster_file, ADMINISTRATOR_ID, -1)
    argv = [cluster.executable, "cert", "deny", "b2", "--cluster", cluster.cluster_file]
    result = subprocess.run(
        argv, user=ADMINISTRATOR_ID, group=ADMINISTRATOR_ID, extra_groups=[], capture_output=True, text=True
    )
    check_condition(
        result.returncode == 0, f"cert deny exited with status {result.returncode}: {result.stderr.strip()}"
    )
exit_with_result("the certificate was denied")
