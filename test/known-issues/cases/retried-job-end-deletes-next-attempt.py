#!/usr/bin/env python3
"""A job end or job start whose reply is lost is applied again by its own retry, after another caller's command."""

import contextlib
import os
import socket
import subprocess
import sys
import threading

from lib.scenario import Cluster, abort_scenario, check_condition, exit_with_result, wait_until

IS_CONTROL = "--control" in sys.argv
PROXY_HOST = "127.39.0.1"
USER = 239001


class ReplyDroppingProxy:
    """Forwards TCP. Once armed, it drops what the member sends on one connection after its TLS handshake."""

    def __init__(self, address: str) -> None:
        host, port = address.rsplit(":", 1)
        self.target, self.listener = (host, int(port)), socket.create_server((PROXY_HOST, 0))
        self.is_armed = False
        threading.Thread(target=self.accept_clients, daemon=True).start()

    def accept_clients(self) -> None:
        while True:
            client, server = self.listener.accept()[0], socket.create_connection(self.target)
            is_lossy, self.is_armed, is_dropping = self.is_armed, False, threading.Event()
            threading.Thread(
                target=self.copy_requests, args=(client, server, is_lossy, is_dropping), daemon=True
            ).start()
            threading.Thread(target=self.copy_replies, args=(server, client, is_dropping), daemon=True).start()

    def copy_requests(
        self, client: socket.socket, server: socket.socket, is_lossy: bool, is_dropping: threading.Event
    ) -> None:
        with contextlib.suppress(OSError):
            server.sendall(client.recv(65536))  # ClientHello
            while data := client.recv(65536):
                if is_lossy:
                    is_dropping.set()
                server.sendall(data)

    def copy_replies(self, server: socket.socket, client: socket.socket, is_dropping: threading.Event) -> None:
        with contextlib.suppress(OSError):
            while data := server.recv(65536):
                if not is_dropping.is_set():
                    client.sendall(data)


def require_admin(cluster: Cluster, *arguments: str) -> None:
    status, output = cluster.run_admin(*arguments, timeout="20s")
    if status:
        abort_scenario(f"{arguments} exited with status {status}: {output}")


def run_as_user(cluster: Cluster, *arguments: str) -> int:
    process = cluster.start_client(
        0, *arguments, user=USER, group=USER, extra_groups=[], cwd="/", stderr=subprocess.STDOUT
    )
    print(" ".join(arguments), "->", process.communicate(timeout=60)[0].strip())
    return process.returncode


def start_with_lost_reply(cluster: Cluster, proxy: ReplyDroppingProxy, *arguments: str) -> subprocess.Popen:
    proxy.is_armed = not IS_CONTROL
    return cluster.start_client(0, *arguments, "--cluster", cluster.directory + "/proxied.toml")


with Cluster("--brokers", "1", "--members", "1") as cluster:
    if os.geteuid() != 0:
        sys.exit("this scenario needs root, to run clients as another Unix user")
    for directory in (cluster.scratch.name, cluster.directory):
        os.chmod(directory, 0o755)
    wait_until(lambda: cluster.run_admin("job", "end", "job/unused/")[0] == 0, 15)
    proxy = ReplyDroppingProxy(cluster.members[0]["address"])
    with open(cluster.directory + "/dev.toml") as original, open(cluster.directory + "/proxied.toml", "w") as proxied:
        proxied.write(
            original.read().replace(cluster.members[0]["address"], f"{PROXY_HOST}:{proxy.listener.getsockname()[1]}")
        )

    require_admin(cluster, "job", "start", "job/42/0/", "--user", str(USER))
    cluster.require_success(0, "put", "job/42/0/result", "first")
    command = start_with_lost_reply(cluster, proxy, "job", "end", "job/42/")
    # The second caller starts attempt 1 only after a Latest read has shown the effect of job end.
    if not wait_until(lambda: cluster.run_client(0, "get", "job/42/0/result")[0] == 1, 20):
        abort_scenario("job end did not delete job/42/0/result")
    require_admin(cluster, "job", "start", "job/42/1/", "--user", str(USER))
    if run_as_user(cluster, "put", "job/42/1/result", "confirmed"):
        abort_scenario("the put of attempt 1 failed")
    print("job end job/42/ ->", command.communicate(timeout=70), command.returncode)
    check_condition(
        cluster.run_client(0, "get", "job/42/1/result") == (0, "confirmed"),
        "one job end was applied twice, and deleted the confirmed key of attempt 1",
    )

    command = start_with_lost_reply(cluster, proxy, "job", "start", "job/43/0/", "--user", str(USER))
    if not wait_until(lambda: "job/43/0/" in cluster.run_admin("grants")[1], 20):
        abort_scenario("grants does not show job/43/0/")
    require_admin(cluster, "job", "end", "job/43/")
    print("job start job/43/0/ ->", command.communicate(timeout=70), command.returncode)
    check_condition(
        run_as_user(cluster, "put", "job/43/0/key", "value") != 0,
        "one job start was applied twice, and the user of the ended job can write again",
    )
exit_with_result("each command was applied once")
