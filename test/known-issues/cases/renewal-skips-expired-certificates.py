""" "cert issue --renew" exits with 0 and leaves expired credentials behind.

Needs go. It signs the certificates again with ca.key and a validity that has ended, since no flag shortens the 20
years. With --control, they are signed again with one day left.
"""

import os
import subprocess
import sys
from collections.abc import Sequence

from lib.deployment import Deployment, require_success
from lib.scenario import abort_scenario, check_condition, exit_with_result

IS_CONTROL = "--control" in sys.argv


REMAINING_VALIDITY = "24h" if IS_CONTROL else "-1h"
HELPER_SOURCE = os.path.splitext(os.path.abspath(__file__))[0] + "/main.go"


def shorten_validity(store: Deployment, file_name: str) -> None:
    """Replace the first certificate in file_name, and keep its subject, key and extensions."""
    helper, directory = store.directory + "/helper", store.directory + "/credentials/"
    if (
        not os.path.exists(helper)
        and subprocess.run(["go", "build", "-o", helper, HELPER_SOURCE], cwd=store.directory).returncode
    ):
        abort_scenario("go build failed")
    subprocess.run([helper, directory + "ca.key", directory + file_name, REMAINING_VALIDITY], check=True)


def renew_and_check(store: Deployment, names: Sequence[str]) -> None:
    status, output = store.run_admin("cert", "issue", "--renew")
    print(f"cert issue --renew: status {status}, {output}")
    for name in names if status == 0 else ():
        path = f"{store.directory}/credentials/{name}.pem"
        if name == "scheduler":
            error = store.run_admin("job", "end", "job/1/1/", "--credentials", path, "--timeout", "100ms")[1]
        else:
            error = store.run_admin("broker", "--check", "--name", name)[1]
        check_condition("expired" not in error, f"{name}.pem is expired after the renewal")


with Deployment(3) as store:
    require_success(store.run_admin("cert", "issue", "scheduler", "--scheduler-prefix", "job/"))
    require_success(store.run_admin("cert", "deny", "b2"))
    require_success(store.run_admin("cert", "issue", "b2"))
    for name in ("b1", "b2", "scheduler"):
        shorten_validity(store, name + ".pem")
    renew_and_check(store, ("b1", "b2", "scheduler"))
    print("cert issue --renew scheduler:", store.run_admin("cert", "issue", "--renew", "scheduler"))

with Deployment(3) as store:
    print("The authority expires too, as it does on the same day as all certificates of init:")
    shorten_validity(store, "ca.key")
    os.remove(store.directory + "/credentials/admin.pem")  # It holds the authority's earlier certificate.
    renew_and_check(store, ("b1",))
exit_with_result("every certificate was renewed")
