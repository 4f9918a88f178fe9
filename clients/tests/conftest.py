import uuid
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import pytest

import rootcast
from cluster import Cluster


@pytest.fixture(scope="session")
def cluster() -> Iterator[Cluster]:
    # With delayed announcements, a read that ignores its token sees an old value.
    with Cluster("--brokers=3", "--announce-delay=200ms") as started:
        yield started


@pytest.fixture
def slow_cluster() -> Iterator[Cluster]:
    """Another store, whose brokers receive a commit's reply long after it was applied."""
    with Cluster("--members=1", "--brokers=2", "--link-delay=100ms") as started:
        yield started


@pytest.fixture
def session(cluster: Cluster) -> rootcast.Session:
    return cluster.new_session(0)


@pytest.fixture
def peer(cluster: Cluster) -> rootcast.Session:
    """A session on another broker."""
    return cluster.new_session(2)


@pytest.fixture
def prefix() -> str:
    return f"job/{uuid.uuid4().hex}/"


@pytest.fixture
def key(prefix: str) -> str:
    return prefix + "key"


@pytest.fixture
def executor() -> Iterator[ThreadPoolExecutor]:
    with ThreadPoolExecutor(16) as started:
        yield started
