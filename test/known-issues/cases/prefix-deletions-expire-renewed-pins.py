"""Renewed pins are dropped at the 1 GiB limit although they retain almost nothing.

A store has 64 MB that never change. A scratch directory is filled and deleted 20 times, and a snapshot is pinned after
each deletion, so no pinned snapshot contains scratch data. With --control, the scratch keys are deleted one by one.
"""

import os
import sys
import threading
import time

from lib.scenario import MEBIBYTE, Cluster, RedisConnection, check_condition, exit_with_result

IS_CONTROL = "--control" in sys.argv

with Cluster("--members", "1", "--brokers", "1") as cluster:
    writer, tokens, errors = RedisConnection(cluster.brokers[0], timeout_seconds=60), [], []
    for index in range(8):
        assert writer.run_command("SET", f"job/1/{index}", os.urandom(8 * MEBIBYTE)) == b"+OK"
    cluster.require_success(0, "put", "job/1/config", "x")

    def renew_pins() -> None:
        """Each exact read renews its pin for 15 s."""
        while not errors:
            start_time = time.monotonic()
            clients = [(token, cluster.start_client(0, "get", "job/1/config", "--at", token)) for token in list(tokens)]
            errors.extend(
                f"{token} of {len(tokens)} pins: {client.stderr.read().strip()}"
                for token, client in clients
                if client.wait()
            )
            renewal_intervals.append(time.monotonic() - start_time)
            time.sleep(2)

    renewal_intervals, value = [], os.urandom(8 * MEBIBYTE)
    threading.Thread(target=renew_pins, daemon=True).start()
    for _ in range(20):
        keys = [f"job/2/{index}" for index in range(8)]
        for key in keys:
            assert writer.run_command("SET", key, value) == b"+OK"
        token = cluster.require_success(0, "delete", *(keys if IS_CONTROL else ["--prefix", "job/2/"]))
        cluster.require_success(0, "get", "job/1/config", "--at", token)
        tokens.append(token)
    time.sleep(15)
    print(f"longest time between two renewals: {2 + 2 * max(renewal_intervals):.1f} s")
    check_condition(not errors, f"a renewed pin expired: {errors[:1]}")
    errors.append("stop")
    time.sleep(2.5)
exit_with_result("all 20 pins lasted")
