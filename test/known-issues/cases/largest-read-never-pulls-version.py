"""An idle leaf refuses a token read of 10,000 keys of 1 KiB as overloaded, and does not pull the token's version.

With --control, the read has 9,000 keys.
"""

import os
import shutil
import subprocess
import sys

from lib.scenario import Cluster, check_condition, exit_with_result

KEY_COUNT = 9000 if "--control" in sys.argv else 10000
SOURCE = os.path.abspath(os.environ["ROOTCAST_SOURCE"])

with Cluster("--brokers", "2", "--announce-delay", "1m") as cluster:
    module = shutil.copytree(os.path.splitext(os.path.abspath(__file__))[0], cluster.directory + "/reader")
    shutil.copy(SOURCE + "/go.sum", module)
    with open(module + "/go.mod", "w") as file:
        file.write(
            f"module reader\ngo 1.26.0\nrequire holloway.example/rootcast v0.0.0\nreplace "
            f"holloway.example/rootcast => {SOURCE}\n"
        )
    subprocess.run(["go", "build", "-mod=mod", "-o", "reader"], cwd=module, check=True)
    result = subprocess.run(
        [module + "/reader", *(broker["endpoint"] for broker in cluster.brokers), str(KEY_COUNT)],
        capture_output=True,
        text=True,
    )
    check_condition(result.returncode == 0, f"the read of {KEY_COUNT} keys failed after 15 s: {result.stdout.strip()}")
exit_with_result("the read pulled its version")
