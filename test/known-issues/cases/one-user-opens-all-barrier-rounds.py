"""A restricted user on eight brokers opens all 131,072 barrier rounds."""

import sys

from lib.native import TYPE_ARRIVE, NativeConnection, encode_bytes, encode_varint
from lib.scenario import Cluster, check_condition, exit_with_result, wait_until
from lib.users import finish_process, prepare_cluster, require_admin, start_as_user

IS_CONTROL = "--control" in sys.argv
FIRST_USER, SECOND_USER = 218001, 218002


# The trigger is that the eight connections go to different brokers.
with Cluster("--brokers", "9", "--members", "1") as cluster:
    prepare_cluster(cluster)
    require_admin(cluster, "job", "start", "job/1/0/", "--user", FIRST_USER, "--quota", "1KiB")
    require_admin(cluster, "job", "start", "job/2/0/", "--user", SECOND_USER)
    connections = [NativeConnection(cluster.brokers[1 if IS_CONTROL else 1 + index], FIRST_USER) for index in range(8)]
    for index, connection in enumerate(connections):
        for number in range(16_384 // (8 if IS_CONTROL else 1)):
            connection.send_frame(
                TYPE_ARRIVE,
                encode_varint(100_000) + encode_bytes(b"job/1/0/%d/%d" % (index, number)) + bytes([0, 2, 1, 0, 1, 0]),
            )

    def describe_barriers() -> str:
        return cluster.run_client(0, "job", "inspect", "job/1/0/")[1].splitlines()[0]

    wait_until(lambda: ("16384" if IS_CONTROL else "131072") in describe_barriers(), 15)
    print("job 1:", describe_barriers())
    ranks = [
        start_as_user(
            cluster, SECOND_USER, 0, "barrier", "job/2/0/ready", "--rank", rank, "--size", 2, "--timeout", "5s"
        )
        for rank in range(2)
    ]
    results = [finish_process(rank) for rank in ranks]
    print("barrier of job 2:", results[0])
    check_condition(all(status == 0 for status, _ in results), "both ranks of job 2 arrived, and were not released")
exit_with_result("the other job's barrier was released")
