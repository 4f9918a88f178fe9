"""After an outage, each reply must arrive within the documented timeout of 5 s, and reads must succeed again.

Like ioredis, the client reads continuously, and sends a pipeline of 150 commands every 0.2 s without awaiting it.
The member is paused for 4.3 s. With --control, a pipeline has 100 commands.
"""

import os
import signal
import sys
import threading
import time

from lib.scenario import Cluster, RedisConnection, check_condition, exit_with_result

COMMAND_COUNT = 100 if "--control" in sys.argv else 150
PIPELINE_COUNT = 50
send_times: list[float] = []


def send_pipelines(connection: RedisConnection) -> None:
    for _ in range(PIPELINE_COUNT):
        send_times.append(time.monotonic())
        connection.socket.sendall(b"SET state 1\r\n" * (COMMAND_COUNT - 2) + b"PING\r\nGET state\r\n")
        time.sleep(0.2)


with Cluster("--members", "1", "--brokers", "1") as cluster:
    [member] = cluster.members
    connection = RedisConnection(cluster.brokers[0])
    connection.run_command("CLIENT", "SETINFO", "LIB-NAME", "ioredis")
    connection.run_command("SET", "state", "1")
    os.kill(member["pid"], signal.SIGSTOP)
    threading.Timer(4.3, os.kill, (member["pid"], signal.SIGCONT)).start()
    threading.Thread(target=send_pipelines, args=(connection,), daemon=True).start()
    max_delay_seconds, refused_read_count = 0.0, 0
    for index in range(PIPELINE_COUNT):
        replies = [connection.reader.readline() for _ in range(COMMAND_COUNT)]
        max_delay_seconds = max(max_delay_seconds, time.monotonic() - send_times[index])
        if send_times[index] - send_times[0] > 5.5 and replies[-1].startswith(b"-"):
            refused_read_count += 1
        if replies[-1].startswith(b"$"):
            connection.reader.readline()
    check_condition(max_delay_seconds < 5, f"a reply took {max_delay_seconds:.1f} s, expected under 5 s")
    check_condition(refused_read_count == 0, f"{refused_read_count} GETs sent over 1 s after the outage were refused")
exit_with_result(f"the slowest reply took {max_delay_seconds:.1f} s")
