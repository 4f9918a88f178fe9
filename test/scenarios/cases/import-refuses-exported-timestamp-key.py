"""A store imports its own export (docs/command-line.md).

An ordinary key ends in the time in microseconds, padded to 20 digits. With --control it has 19.
"""

import sys
import time

from launcher import Cluster
from lib.scenario import check_condition, exit_with_result

with Cluster("--members", "1", "--brokers", "1") as cluster:
    digit_count = 19 if "--control" in sys.argv else 20
    cluster.require_success(0, "put", f"job/1/samples/{time.time_ns() // 1000:0{digit_count}d}", "0.5")
    records = cluster.require_success(0, "export", "job/1/")
    cluster.require_success(0, "delete", "--prefix", "job/1/")
    status, message = cluster.run_client(0, "import", "-", input_text=records)
    check_condition(status == 0, f"import of the store's own export exited with {status}: {message}")
exit_with_result("the export was imported")
