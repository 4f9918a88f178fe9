"""Workers on different brokers find each other through the Redis gateway.

Usage: rendezvous.py RESP_SOCKET...
"""

import json
import multiprocessing
import sys
import uuid

import redis

BARRIER_TIMEOUT_MS = 60_000


def connect_to_broker(socket_path):
    return redis.Redis(unix_socket_path=socket_path, decode_responses=True)


def run_worker(socket_path, prefix, token):
    store = connect_to_broker(socket_path)
    # Session reads are faster than the default. The token makes them include the coordinator's write.
    store.execute_command("ROOTCAST.READMODE", "SESSION")
    store.execute_command("ROOTCAST.OBSERVE", token)
    size = json.loads(store.get(prefix + "config"))["size"]

    rank = store.incr(prefix + "rank_count") - 1
    store.set(f"{prefix}address/{rank}", f"worker{rank}:29500")
    # The barrier raises the session's token past every worker's SET. The ID identifies a command that redis-py resends.
    store.execute_command("ROOTCAST.BARRIER", prefix + "published", rank, size, BARRIER_TIMEOUT_MS, "ID", uuid.uuid4().hex)
    return rank, store.mget(f"{prefix}address/{peer}" for peer in range(size))


def run_coordinator(socket_paths):
    store = connect_to_broker(socket_paths[0])
    prefix = f"rendezvous/{uuid.uuid4()}/"
    try:
        store.set(prefix + "config", json.dumps({"size": len(socket_paths)}))
        token = store.execute_command("ROOTCAST.TOKEN")
        with multiprocessing.Pool(len(socket_paths)) as pool:
            results = pool.starmap(run_worker, [(path, prefix, token) for path in socket_paths], chunksize=1)
        for rank, addresses in sorted(results):
            print(f"rank {rank} sees {' '.join(addresses)}")
    finally:
        store.execute_command("ROOTCAST.DELPREFIX", prefix)


if __name__ == "__main__":
    if len(sys.argv) < 2:
        sys.exit(__doc__)
    run_coordinator(sys.argv[1:])
