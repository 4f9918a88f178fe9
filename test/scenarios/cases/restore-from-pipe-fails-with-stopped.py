""" "restore --stopped" must read a backup from a pipe, as in "zstdcat FILE | rootcast restore /dev/stdin".

kv4 takes the place of kv3, which is powered off. With --control, the command reads the file itself.
"""

import subprocess
import sys
from pathlib import Path

from launcher import require_success
from lib.machines import Machines
from lib.scenario import check_condition, exit_with_result

with Machines("kv1", "kv2", "kv3") as cluster:
    cluster.start_store()
    require_success(cluster.run_admin("backup", cluster.backup_path))
    cluster.replace_disks(*cluster.members)
    cluster.unlist_member(cluster.members[2])
    cluster.list_member("kv4")
    cluster.push_cluster_file(*cluster.members, *cluster.brokers)
    cluster.start_nodes(*cluster.members)
    path = cluster.backup_path if "--control" in sys.argv else "/dev/stdin"
    argv = [cluster.executable, "restore", path, "--stopped", "kv3", "--cluster", cluster.cluster_file]
    result = subprocess.run(argv, input=Path(cluster.backup_path).read_bytes(), capture_output=True)
    check_condition(result.returncode == 0, f"restore exited with {result.returncode}: {result.stderr.decode()!r}")
exit_with_result("the backup was restored")
