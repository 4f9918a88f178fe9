"""A "member remove" that exits with 75, which means that it had no effect, must not remove the member.

Its timeout ends between two attempts. With --control, it has the default timeout.
"""

import sys
import time

from lib.machines import Machines
from lib.scenario import check_condition, exit_with_result

with Machines("kv1", "kv2", "kv3") as store:
    store.start_store()
    store.require_success(0, "put", "job/1/key", "value")
    follower_name = next(name for name, role in store.get_roles().items() if role == "follower")
    timeout = None if "--control" in sys.argv else "190ms"
    status, output = store.run_admin("member", "remove", follower_name, timeout=timeout)
    time.sleep(2)
    roles = store.get_roles()
    assert roles, "status failed"
    check_condition(status != 75 or follower_name in roles, f"{follower_name} was removed after status 75: {output!r}")
exit_with_result(f"the command exited with {status}")
