"""A steady rate of keys with a TTL must not delay the end of an unrenewed lease more and more.

The members are 2 ms apart in each direction. A writer puts 40,000 keys a second with a TTL of 2 s, in commits of
20,000. Another client commits one small value at a time.
With --control the commits have 2,000 keys.
"""

import contextlib
import queue
import socket
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from launcher import Deployment, wait_until
from lib.proxy import start_proxy
from lib.scenario import RedisConnection, abort_scenario, check_condition, exit_with_result, start_thread

DELAY_SECONDS, KEYS_PER_SECOND, LOAD_SECONDS, MAX_LATE_SECONDS = 0.002, 40_000, 15, 3
KEYS_PER_COMMIT = 2_000 if "--control" in sys.argv else 20_000


def copy_delayed(source: socket.socket, destination: socket.socket, _: bool) -> None:
    chunks: queue.SimpleQueue[tuple[float, bytes]] = queue.SimpleQueue()

    def send_chunks() -> None:
        with contextlib.suppress(OSError):
            while (chunk := chunks.get())[1]:
                time.sleep(max(chunk[0] - time.monotonic(), 0))
                destination.sendall(chunk[1])
            destination.shutdown(socket.SHUT_RDWR)

    start_thread(send_chunks)
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 18):
            chunks.put((time.monotonic() + DELAY_SECONDS, data))
    chunks.put((0, b""))


with Deployment("kv1", "kv2", "kv3") as store:
    store.bootstrap_members()
    store.start_nodes(*store.members, flags=[start_proxy(member, copy_delayed) for member in store.members])
    store.brokers[0]["resp_socket"] = store.directory + "/redis.sock"
    store.brokers[0]["argv"] += ["--resp-socket", store.brokers[0]["resp_socket"]]
    store.start_nodes(*store.brokers)
    if not store.wait_for_members(20):
        abort_scenario("the members did not start")
    start_time, is_stopped = time.monotonic(), threading.Event()

    def put_batch(start: int) -> None:
        if not is_stopped.wait(max(start_time + start / KEYS_PER_SECOND - time.monotonic(), 0)):
            lines = (f"put t/{index:08} v --ttl 2s\n" for index in range(start, start + KEYS_PER_COMMIT))
            store.require_success(1, "txn", input_text="".join(lines))

    def put_small_values() -> None:
        connection = RedisConnection(store.brokers[0])
        while not is_stopped.wait(0.002):
            connection.run_command("SET", "other", "v")

    start_thread(put_small_values)
    with ThreadPoolExecutor(3) as pool:
        batches = pool.map(put_batch, range(0, KEYS_PER_SECOND * (LOAD_SECONDS + 5), KEYS_PER_COMMIT))
        time.sleep(LOAD_SECONDS)
        lease = store.require_success(0, "lease", "grant", "--ttl", "2s")
        deadline = time.monotonic() + 2
        store.require_success(0, "put", "locks/holder", "dead", "--lease", lease)

        def has_lease_ended() -> bool:
            time.sleep(0.1)
            return store.run_client(0, "get", "locks/holder", "--latest")[0] == 1

        wait_until(has_lease_ended, 60)
        late_seconds = time.monotonic() - deadline
        is_stopped.set()
        list(batches)
    check_condition(late_seconds < MAX_LATE_SECONDS, f"a lease with a TTL of 2 s ended {late_seconds:.1f} s late")
exit_with_result(f"the lease ended {late_seconds:.1f} s late")
