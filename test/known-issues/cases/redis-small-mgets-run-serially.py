"""MGETs of 2,048 short values run one at a time, each for a whole round trip, and some get TRYAGAIN for lack of memory.

128 ranks on one broker read all addresses, as in the first example of docs/redis.md, behind a link delay of 100 ms.
With --control they read the same keys with pipelined GETs.
"""

import concurrent.futures
import sys
import time

from lib.scenario import Cluster, RedisConnection, check_condition, exit_with_result

RANK_COUNT, ADDRESS = 128, b"node7:5000"
KEYS = [f"job/42/1/address/{rank}" for rank in range(2048)]
EXPECTED_VALUES = b"$%d\r\n%s\r\n" % (len(ADDRESS), ADDRESS) * len(KEYS)


def read_addresses(connection: RedisConnection) -> str | bytes | None:
    """Return None, or the error."""
    try:
        if "--control" in sys.argv:
            connection.socket.sendall("".join(f"GET {key}\r\n" for key in KEYS).encode())
        elif (header := connection.run_command("MGET", *KEYS)) != b"*%d" % len(KEYS):
            return header or "end of stream"
        return None if connection.reader.read(len(EXPECTED_VALUES)) == EXPECTED_VALUES else "wrong values"
    except OSError as error:
        return repr(error)


with Cluster("--brokers", "2", "--link-delay", "100ms") as cluster:
    assert (
        RedisConnection(cluster.brokers[1]).run_command("MSET", *[field for key in KEYS for field in (key, ADDRESS)])
        == b"+OK"
    )
    connections = [RedisConnection(cluster.brokers[0], timeout_seconds=60) for _ in range(RANK_COUNT)]
    start_time = time.monotonic()
    with concurrent.futures.ThreadPoolExecutor(RANK_COUNT) as executor:
        errors = [error for error in executor.map(read_addresses, connections) if error]
    print(f"{RANK_COUNT} reads of 34 KiB took {time.monotonic() - start_time:.1f} s")
    check_condition(not errors, f"{len(errors)} of {RANK_COUNT} ranks got an error, such as {errors[:1]}")
exit_with_result("every rank read the addresses")
