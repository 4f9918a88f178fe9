"""A barrier's outcome that arrives during the query for its missing ranks."""

import select
import socket
import tempfile
from concurrent.futures import Executor

import rootcast
from cluster import Cluster
from rootcast import Session


def forward_connection(accepted: socket.socket, endpoint: str) -> None:
    """Copy bytes between accepted and the broker at endpoint until either closes."""
    with accepted, socket.socket(socket.AF_UNIX) as upstream:
        upstream.connect(endpoint)
        destinations = {accepted: upstream, upstream: accepted}
        while True:
            for source in select.select(list(destinations), [], [])[0]:
                if not (data := source.recv(4096)):
                    return
                destinations[source].sendall(data)


def test_release_ends_unanswered_query(cluster: Cluster, peer: Session, key: str, executor: Executor) -> None:
    with tempfile.TemporaryDirectory() as directory, socket.socket(socket.AF_UNIX) as listener:
        listener.bind(f"{directory}/proxy.sock")
        listener.listen()
        listener.settimeout(60)
        executor.submit(lambda: forward_connection(listener.accept()[0], cluster.endpoints[0]))
        with rootcast.Client(listener.getsockname()) as client:
            waiter = executor.submit(client.new_session().barrier, key, 0, 2, timeout=8)
            # The query opens a second connection, which gets no reply.
            with listener.accept()[0]:
                assert peer.barrier(key, 1, 2) == waiter.result()
