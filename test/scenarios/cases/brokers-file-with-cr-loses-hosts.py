"""init uses every host of a --brokers-file, or refuses it. The lines end in CR, or with --control in LF."""

import subprocess
import sys
import tempfile
from pathlib import Path

from launcher import ROOTCAST
from lib.scenario import check_condition, exit_with_result

with tempfile.TemporaryDirectory() as directory:
    line_ending = "\n" if "--control" in sys.argv else "\r"
    Path(directory, "hosts").write_text(line_ending.join(["first", "# rack 2", "second", ""]))
    argv = [ROOTCAST, "init", "--dir", "cluster", "--member", "kv1=127.0.0.1:7000", "--brokers-file", "hosts"]
    if subprocess.run(argv, cwd=directory, stdout=subprocess.DEVNULL).returncode == 0:
        cluster_text = Path(directory, "cluster/cluster.toml").read_text()
        check_condition("second" in cluster_text, "init succeeded, and omitted the host after the comment")
exit_with_result("no host was lost")
