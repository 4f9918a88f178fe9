"""A grant of a lease that fails with a retryable error must not have been applied. --control gives the call enough
time.
"""

import sys

from lib.programs import import_client_package
from lib.scenario import Cluster, check_condition, exit_with_result

with Cluster("--brokers", "1", "--link-delay", "500ms") as cluster:
    rootcast = import_client_package(cluster.scratch.name)
    session = rootcast.Client(cluster.brokers[0]["endpoint"]).new_session()
    previous_version = session.put("job/1/key", b"").version
    try:
        session.grant_lease(ttl=1.4, timeout=10 if "--control" in sys.argv else 0.8)
    except rootcast.RetryableError as error:
        try:
            lease = session.resume_lease(previous_version + 1)
            check_condition(False, f"grant_lease raised {error!r}, but lease {lease.id} exists and was resumed")
        except rootcast.LeaseExpiredError:
            pass
exit_with_result("no failed grant was applied")
