"""A holder that has put its name in its lock's key learns of a lost grant before the lock passes on.

Its lease has a key under another grant. With --control, it does not write the lock's key.
"""

import os
import sys

from launcher import Cluster
from lib.programs import import_client_package
from lib.scenario import check_condition, exit_with_result
from lib.users import prepare_cluster, require_admin

USER = 218001

with Cluster("--members", "1", "--brokers", "1") as cluster:
    rootcast = import_client_package(cluster.scratch_directory)
    prepare_cluster(cluster)
    for prefix in ("job/1/", "job/2/"):
        require_admin(cluster, "grant", USER, prefix)
    (ready_reader, ready_writer), (check_reader, check_writer) = os.pipe(), os.pipe()
    if (holder_pid := os.fork()) == 0:
        try:
            os.setuid(USER)
            session = rootcast.Client(cluster.brokers[0]["endpoint"]).new_session()
            lease = session.grant_lease(3)
            session.put("job/2/alive", b"", lease_id=lease.id)
            lock = session.lock("job/1/lock", lease)
            if "--control" not in sys.argv:
                session.put(lock.key, b"node7", lease_id=lease.id)
            os.write(ready_writer, b"1")
            os.read(check_reader, 1)
            lease.check()
            os._exit(1)
        finally:
            os._exit(0)
    os.close(ready_writer)
    assert os.read(ready_reader, 1)
    require_admin(cluster, "grant", USER, "job/1/", "--read-only")
    assert cluster.start_client(0, "lock", "job/1/lock", "--", "true").wait(20) == 0
    os.write(check_writer, b"1")
    check_condition(os.waitpid(holder_pid, 0)[1] == 0, "the first holder's lease outlasted its lock")
exit_with_result("the first holder's lease had failed")
