"""The feature level must not rise to 7 while a member runs release 0.8.0.

The store is upgraded from release 0.6.0 to 0.8.0, and rises to level 6. kv1 is killed before it has stored that commit
index, and the leader dies too. kv1 starts with the current release, and is elected over links with a delay of 30 ms.
With --control, kv1 first stores two commits.
"""

import socket
import sys
import time

from launcher import ROOTCAST, Deployment, require_success, wait_until
from lib.proxy import RateLimitingProxy
from lib.releases import get_release_path, require_members
from lib.scenario import abort_scenario, check_condition, exit_with_result, wait_for_exit

# An attempt shows nothing if kv3 is elected.
ATTEMPT_COUNT = 6
DELAY_SECONDS = 0.03


class DelayingProxy(RateLimitingProxy):
    def copy_stream(self, source: socket.socket, destination: socket.socket, is_to_target: bool) -> None:
        try:
            destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(65536):
                time.sleep(DELAY_SECONDS if self.is_limited else 0)
                destination.sendall(data)
            destination.shutdown(socket.SHUT_RDWR)
        except OSError:
            source.close()


for _ in range(ATTEMPT_COUNT):
    with Deployment("kv1", "kv2", "kv3", executable=get_release_path("0.6.0")) as store:

        def has_level_6() -> bool:
            return '"feature_level":6' in store.run_client(0, "status", "--json")[1].replace(" ", "")

        kv1, kv2, kv3 = store.members
        store.start_store()
        store.require_success(0, "put", "job/state", "1")
        store.executable = get_release_path("0.8.0")
        proxies = {name: DelayingProxy(target, 0) for name, target in (("kv1", kv3), ("kv3", kv1))}
        store.restart_nodes(*store.brokers, kv2)
        require_members(store)
        store.restart_nodes(kv3, flags=[proxies["kv3"].flag])
        require_members(store)
        require_success(store.run_admin("member", "transfer-leader", "kv2"))
        store.restart_nodes(kv1)
        if not wait_until(has_level_6, 10):
            abort_scenario("the feature level did not rise to 6")
        for value in "23" if "--control" in sys.argv else "":
            store.require_success(0, "put", "job/state", value)
        store.kill_nodes(kv2, kv1)
        for proxy in proxies.values():
            proxy.is_limited = True
        store.executable = ROOTCAST
        store.start_nodes(kv1, flags=[proxies["kv1"].flag])
        status = wait_for_exit(kv3["process"], 5)
        if not check_condition(status is None, f"kv3 exited with status {status}: {store.read_log(kv3)[-1]}"):
            break
exit_with_result("the member of release 0.8.0 kept running")
