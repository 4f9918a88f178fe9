"""A SCAN cursor is refused although its broker has not restarted and the user has only one open scan.

With --control, 4,000 other scans complete in place of 4,096, and the scan resumes from its newest cursor.
"""

import sys

from lib.scenario import Cluster, RedisConnection, check_condition, exit_with_result

IS_CONTROL = "--control" in sys.argv


def scan_page(connection: RedisConnection, cursor: bytes | int, count: int) -> bytes:
    """Return the next cursor, or the error reply."""
    connection.send_command("SCAN", cursor, "MATCH", "job/1/*", "COUNT", count)
    line = connection.reader.readline().rstrip()
    if line.startswith(b"-"):
        return line
    _, next_cursor, header = (connection.reader.readline().rstrip() for _ in range(3))
    for _ in range(2 * int(header[1:])):
        connection.reader.readline()
    return next_cursor


with Cluster("--brokers", "2") as cluster:
    slow, poller = RedisConnection(cluster.brokers[0]), RedisConnection(cluster.brokers[0])
    assert slow.run_command("MSET", *[field for index in range(30) for field in (f"job/1/{index:02}", 1)]) == b"+OK"
    poller.run_command("ROOTCAST.READMODE", "SESSION")

    open_cursor = scan_page(slow, 0, 5)
    completed_count = 4000 if IS_CONTROL else 4096
    for _ in range(completed_count):
        assert scan_page(poller, scan_page(poller, 0, 20), 20) == b"0"
    reply = scan_page(slow, open_cursor, 5)
    check_condition(
        reply.isdigit(), f"the only open cursor, after {completed_count} other scans ran to their end: {reply}"
    )

    saved_cursor = scan_page(slow, 0, 5)
    newest_cursor = scan_page(slow, scan_page(slow, saved_cursor, 5), 5)
    reply = scan_page(slow, newest_cursor if IS_CONTROL else saved_cursor, 5)
    check_condition(reply.isdigit(), f"a saved cursor, two pages later: {reply}")
exit_with_result("the cursors stayed valid")
