"""The behaviour that PyTorch requires of a store, with TCPStore as the reference, and real training."""

import functools
import gc
import os
import re
import signal
import sys
import uuid
from collections.abc import Callable
from concurrent.futures import Executor
from contextlib import ExitStack
from datetime import timedelta
from pathlib import Path
from subprocess import Popen
from typing import Any

import pytest
import torch.distributed as dist
from torch.distributed.elastic.rendezvous.api import RendezvousClosedError, RendezvousParameters
from torch.distributed.elastic.rendezvous.registry import get_rendezvous_handler
from torch.distributed.elastic.utils.store import synchronize

import rootcast
from cluster import Cluster, read_output, start_process, wait_until
from rootcast.torch import Store

TRAINING_SCRIPT = Path(__file__).parents[2] / "examples/pytorch/train.py"
READ_METHODS = ["get_values", "get_many"]
StoreFactory = Callable[[int], Store]


@pytest.fixture(autouse=True)
def select_loopback(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("GLOO_SOCKET_IFNAME", "lo")


@pytest.fixture(params=["rootcast", "rootcast through C++", "tcp"])
def connect_store(request: pytest.FixtureRequest, cluster: Cluster, prefix: str) -> Callable[[int], dist.Store]:
    """Return a function that connects to one store through the broker at an index."""
    if request.param == "tcp":
        server = dist.TCPStore("127.0.0.1", 0, is_master=True, wait_for_workers=False)
        return lambda _: dist.TCPStore("127.0.0.1", server.port, wait_for_workers=False)
    if request.param == "rootcast":
        return lambda index: Store(prefix, cluster.endpoints[index])
    return lambda index: dist.PrefixStore("group", Store(prefix, cluster.endpoints[index]))


def test_add_reads_leading_integer(connect_store: StoreFactory) -> None:
    store = connect_store(0)
    for value in (" 12", "12\n", "\t+012 ", "12.5"):
        store.set("counter", value)
        assert (store.add("counter", 1), store.get("counter")) == (13, b"13")


def test_invalid_writes_raise_store_error(cluster: Cluster, prefix: str) -> None:
    store = Store(prefix, cluster.endpoints[0])
    with pytest.raises(dist.DistStoreError, match="1 keys and 2 values"):
        store.multi_set(["a"], ["1", "2"])
    for value in ("", "text", str(2**63 - 1)):
        store.set("counter", value)
        with pytest.raises(dist.DistStoreError):
            store.add("counter", 1)
        assert store.get("counter") == value.encode()


def test_set_add_and_delete(connect_store: StoreFactory) -> None:
    writer, reader = connect_store(0), connect_store(2)
    gc.collect()
    assert [writer.add("counter", delta) for delta in (1, 2, -4)] == [1, 3, -1]
    assert reader.get("counter") == b"-1"
    for value in ["first", "", "sécond"]:
        writer.set("-key", value)
        assert reader.get("-key") == value.encode()
    assert (reader.num_keys(), reader.check(["counter", "-key"])) == (2, True)
    assert [writer.delete_key("-key"), writer.delete_key("-key")] == [True, False]
    assert (reader.check(["counter", "-key"]), reader.num_keys()) == (False, 1)


def test_compare_set(connect_store: StoreFactory, executor: Executor) -> None:
    store = connect_store(0)
    assert store.compare_set("key", "wrong", "new") == b"wrong"
    assert not store.check(["key"])
    assert store.compare_set("key", "", "first") == b"first"
    assert store.compare_set("key", "", "new") == b"first"
    assert store.compare_set("key", "wrong", "new") == b"first"
    assert store.compare_set("key", "first", "") == b""
    winners = executor.map(lambda index: connect_store(index % 3).compare_set("key", "", str(index)), range(8))
    assert set(winners) == {store.get("key")} != {b""}


def test_extended_api(connect_store: StoreFactory) -> None:
    store = connect_store(0)
    assert store.has_extended_api()
    store.multi_set(["a", "b"], ["po", "tato"])
    store.append("a", "tato")
    store.append("c", b"\x00\xff")
    assert connect_store(1).multi_get(["c", "a", "b"]) == [b"\x00\xff", b"potato", b"tato"]


def test_generator_arguments(connect_store: StoreFactory) -> None:
    store: Any = connect_store(0)
    store.multi_set((key for key in "ab"), (value for value in "12"))
    store.wait(key for key in "ab")
    assert store.multi_get(key for key in "ab") == [b"1", b"2"]
    assert (store.check(key for key in "ab"), store.check(key for key in "abc")) == (True, False)


def test_waits_and_timeouts(connect_store: StoreFactory, executor: Executor) -> None:
    store = connect_store(0)
    waiter = executor.submit(connect_store(1).multi_get, ["a", "b", "c"])
    with pytest.raises(dist.DistStoreError, match="timeout"):
        store.wait(["a"], timedelta(seconds=0.1))
    for key in "cab":
        store.clone().set(key, key)
    store.wait(["a", "b"])
    assert waiter.result() == [b"a", b"b", b"c"]
    store.set_timeout(timedelta(seconds=0.1))
    with pytest.raises(dist.DistStoreError, match="timeout"):
        store.get("absent")


def test_synchronize(connect_store: StoreFactory, executor: Executor) -> None:
    results = executor.map(lambda rank: synchronize(connect_store(rank % 3), b"%d" % rank, rank, 6, "data"), range(6))
    assert list(results) == [[b"0", b"1", b"2", b"3", b"4", b"5"]] * 6


@pytest.mark.parametrize("connect_store", ["rootcast", "tcp"], indirect=True)
def test_barrier_counts_in_its_key(connect_store: StoreFactory, executor: Executor) -> None:
    stores: list[Any] = [connect_store(index) for index in range(3)]  # PyTorch's stub omits barrier.
    list(executor.map(lambda store: store.barrier("b", 3), stores))
    assert (stores[0].get("b"), stores[0].list_keys()) == (b"3", ["b"])
    stores[0].delete_key("b")
    with pytest.raises(dist.DistStoreError, match="timeout"):
        stores[0].barrier("b", 3, timedelta(seconds=0.3))


@pytest.mark.parametrize("connect_store", ["rootcast", "tcp"], indirect=True)
def test_queues(connect_store: StoreFactory, executor: Executor) -> None:
    store = connect_store(0)
    with pytest.raises(dist.QueueEmptyError, match="empty"):
        store.queue_pop("queue", block=False)
    waiter = executor.submit(connect_store(1).queue_pop, "queue")
    for value in ["1", "22", ""]:
        store.queue_push("queue", value)
    assert (waiter.result(), store.queue_len("queue"), store.check(["queue"])) == (b"1", 2, True)
    assert [store.queue_pop("queue"), store.queue_pop("queue", block=False)] == [b"22", b""]
    assert (store.queue_len("queue"), store.check(["queue"])) == (0, False)


@pytest.mark.parametrize("connect_store", ["rootcast", "tcp"], indirect=True)
def test_queues_are_separate_from_values(connect_store: StoreFactory, executor: Executor) -> None:
    store = connect_store(0)
    waiter = executor.submit(connect_store(1).wait, ["work/1"])
    store.set(b"work", "ready")
    for name in ["work/1", "work", "work"]:
        store.queue_push(name, name)
    waiter.result()
    assert (store.queue_pop("work"), store.get(b"work"), store.list_keys()) == (b"work", b"ready", ["work"])
    assert (store.delete_key("work"), store.num_keys(), store.queue_len("work")) == (True, 0, 1)
    store.set_timeout(timedelta(seconds=0.2))
    with pytest.raises(dist.DistStoreError, match="timeout"):
        store.queue_pop("absent")


def test_queue_of_nested_store_with_long_name(cluster: Cluster, prefix: str) -> None:
    outer, inner = Store(prefix, cluster.endpoints[0]), Store(prefix + "1/", cluster.endpoints[0])
    name = "q" * (1024 - len(inner.prefix))
    inner.queue_push(name, "first")
    assert (outer.list_keys(), outer.num_keys()) == ([], 0)
    assert (inner.check([name]), inner.queue_pop(name)) == (True, b"first")


@pytest.mark.parametrize("keys", [["queue"], ["queue", "value"], ["value", "queue"]])
@pytest.mark.parametrize("seconds", [0.5, 60])
def test_wait_sees_only_elements_popped_after_its_start(
    cluster: Cluster, prefix: str, monkeypatch: pytest.MonkeyPatch, keys: list[str], seconds: float
) -> None:
    waiter, other = Store(prefix, cluster.endpoints[0]), Store(prefix, cluster.endpoints[1])
    other.queue_push("queue", "earlier")
    other.queue_pop("queue")
    with pytest.raises(dist.DistStoreError, match="timeout"):
        waiter.wait(["queue"], timedelta(seconds=1.5))
    wait_for_key = waiter._session.wait_for_key

    def write_and_wait(key: bytes, timeout: float) -> rootcast.Entry:
        monkeypatch.undo()
        other.queue_push("queue", "later")
        other.queue_pop("queue")
        other.set("value", "")
        waiter._session.observe(other._session.token)
        return wait_for_key(key, timeout=timeout)

    monkeypatch.setattr(waiter._session, "wait_for_key", write_and_wait)
    waiter.wait(keys, timedelta(seconds=seconds))
    assert not waiter.check(["queue"])


def test_wait_polls_one_key_at_its_broker(cluster: Cluster, prefix: str, monkeypatch: pytest.MonkeyPatch) -> None:
    store, key_counts = Store(prefix, cluster.endpoints[0]), []
    get_values = store._session.get_values

    def count_keys(keys: list[bytes], freshness: rootcast.Freshness = rootcast.SESSION, **keywords: Any) -> Any:
        if freshness == rootcast.LATEST:
            key_counts.append(len(keys))
        return get_values(keys, freshness, **keywords)

    monkeypatch.setattr(store._session, "get_values", count_keys)
    with pytest.raises(dist.DistStoreError):
        store.wait([str(rank) for rank in range(100)], timedelta(seconds=2.5))
    assert sum(key_counts) <= 200


def test_next_pop_returns_unread_element(cluster: Cluster, prefix: str, monkeypatch: pytest.MonkeyPatch) -> None:
    store = Store(prefix, cluster.endpoints[0])
    for value in ("first", "second"):
        store.queue_push("work", value)

    def fail_get(*arguments: Any, **keywords: Any) -> None:
        raise rootcast.UnavailableError("the broker does not answer")

    with monkeypatch.context() as patch:
        patch.setattr(store._session, "get", fail_get)
        with pytest.raises(dist.DistStoreError, match="next queue_pop returns it") as raised:
            store.queue_pop("work")
    assert isinstance(raised.value.__cause__, rootcast.OutcomeUnknownError)
    assert [store.queue_pop("work", block=False) for _ in range(2)] == [b"first", b"second"]


def test_next_pop_returns_element_of_interrupted_deletion(
    cluster: Cluster, prefix: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    store = Store(prefix, cluster.endpoints[0])
    store.queue_push("work", "first")
    delete = store._session.delete

    def interrupt_delete(*arguments: Any, **keywords: Any) -> None:
        delete(*arguments, **keywords)
        raise KeyboardInterrupt

    with monkeypatch.context() as patch:
        patch.setattr(store._session, "delete", interrupt_delete)
        with pytest.raises(KeyboardInterrupt):
            store.queue_pop("work")
    assert store.queue_pop("work", block=False) == b"first"


def test_pushes_do_not_fail_pop(cluster: Cluster, prefix: str, monkeypatch: pytest.MonkeyPatch) -> None:
    producer, consumer = Store(prefix, cluster.endpoints[0]), Store(prefix, cluster.endpoints[1])
    producer.queue_push("work", "first")
    commit = consumer._session.commit

    def commit_after_push(*arguments: Any, **keywords: Any) -> rootcast.CommitResult:
        assert producer.queue_len("work") == 1, "queue_pop repeated its commit"
        producer.queue_push("work", "second")
        return commit(*arguments, **keywords)

    monkeypatch.setattr(consumer._session, "commit", commit_after_push)
    assert [consumer.queue_pop("work", block=False), producer.queue_pop("work")] == [b"first", b"second"]


def run_after_calls(monkeypatch: pytest.MonkeyPatch, store: Store, names: list[str], hook: Callable[[], Any]) -> None:
    """Call hook after each successful call of the named methods of store's session."""

    def call_with_hook(method: Callable[..., Any], *arguments: Any, **keywords: Any) -> Any:
        result = method(*arguments, **keywords)
        hook()
        return result

    for name in names:
        monkeypatch.setattr(store._session, name, functools.partial(call_with_hook, getattr(store._session, name)))


@pytest.mark.parametrize(("key_count", "present_count"), [(2, 1), (10_001, 10_000), (10_001, 10_001)])
def test_multi_get_reads_one_snapshot(
    cluster: Cluster, prefix: str, monkeypatch: pytest.MonkeyPatch, key_count: int, present_count: int
) -> None:
    writer, reader = Store(prefix, cluster.endpoints[0]), Store(prefix, cluster.endpoints[1])
    keys = [str(index) for index in range(key_count)]
    writer.multi_set(keys[:present_count], ["old"] * present_count)
    run_after_calls(
        monkeypatch, reader, READ_METHODS, lambda: writer.multi_set([keys[0], keys[-1]], [uuid.uuid4().hex] * 2)
    )
    values = reader.multi_get(keys)
    assert (len(values), values[0]) == (key_count, values[-1])


def test_check_reads_one_snapshot(cluster: Cluster, prefix: str, monkeypatch: pytest.MonkeyPatch) -> None:
    writer, reader = Store(prefix, cluster.endpoints[0]), Store(prefix, cluster.endpoints[1])
    writer.set("idle", "")
    run_after_calls(monkeypatch, reader, READ_METHODS, lambda: (writer.delete_key("idle"), writer.queue_push("q", "")))
    assert not reader.check(["idle", "q"])


def test_writes_do_not_fail_delete_key(cluster: Cluster, prefix: str, monkeypatch: pytest.MonkeyPatch) -> None:
    writer, deleter = Store(prefix, cluster.endpoints[0]), Store(prefix, cluster.endpoints[1])

    def increment_counter() -> None:
        assert writer.add("counter", 1) < 3, "delete_key repeated its read"

    increment_counter()
    run_after_calls(monkeypatch, deleter, READ_METHODS, increment_counter)
    assert (deleter.delete_key("counter"), writer.check(["counter"])) == (True, False)


def test_consumers_take_each_element_once(cluster: Cluster, prefix: str, executor: Executor) -> None:
    stores = [Store(prefix, endpoint) for endpoint in cluster.endpoints]
    consumers = executor.map(lambda store: [int(store.queue_pop("work")) for _ in range(5)], stores)
    for number in range(15):
        stores[0].queue_push("work", str(number))
    results = list(consumers)
    assert all(numbers == sorted(numbers) for numbers in results)
    assert sorted(number for numbers in results for number in numbers) == list(range(15))


def test_absent_broker_raises_store_error(tmp_path: Path) -> None:
    with pytest.raises(dist.DistStoreError, match="No such file"):
        Store("job/1/", str(tmp_path / "s"), timedelta(seconds=1))


def test_each_rendezvous_has_an_empty_store(
    cluster: Cluster, prefix: str, monkeypatch: pytest.MonkeyPatch, executor: Executor
) -> None:
    def join_group(rank: int, size: int, seconds: float = 60) -> Any:
        return next(dist.rendezvous(f"rootcast://{prefix}", rank, size, timeout=timedelta(seconds=seconds)))[0]

    monkeypatch.setenv("ROOTCAST_ENDPOINT", cluster.endpoints[0])
    with pytest.raises(dist.DistStoreError):
        join_group(0, 2, 1)  # a start without rank 1
    for size in [2, 2, 1, 2]:
        stores = list(executor.map(join_group, range(size), [size] * size))
        assert stores[0].add("count", 1) == 1
        assert stores[-1].check(["count"])


def test_rendezvous_repeats_after_release_by_dead_rank(
    cluster: Cluster, prefix: str, monkeypatch: pytest.MonkeyPatch, executor: Executor
) -> None:
    monkeypatch.setattr("rootcast.torch._CONFIRMATION_SECONDS", 2.0)
    stores = [Store(prefix, cluster.endpoints[0], timedelta(seconds=60)) for _ in range(2)]
    first_result = executor.submit(stores[0]._agree_on_group_prefix, 0, 2)
    # The arrival of a rank 1 that does not continue.
    stores[1]._session.barrier(f"{prefix}groups/2", 1, 2, timeout=60)
    assert stores[1]._agree_on_group_prefix(1, 2) == first_result.result()


@pytest.mark.parametrize("is_abort_first", [True, False])
def test_ranks_agree_if_one_misses_the_confirmation(
    cluster: Cluster, prefix: str, monkeypatch: pytest.MonkeyPatch, executor: Executor, is_abort_first: bool
) -> None:
    """Rank 0 misses its release from the first confirmation, which rank 1 gets."""
    stores = [Store(prefix, cluster.endpoints[0], timedelta(seconds=60)) for _ in range(2)]
    versions, barriers = [], [store._session.barrier for store in stores]

    def pass_barrier(name: str, rank: int, size: int, timeout: float) -> rootcast.Token:
        token = barriers[rank](name, rank, size, timeout=timeout)
        if rank == 0:
            versions.append(token.version)
        if name == f"{prefix}groups/2/{versions[0] if versions else 0}":
            if rank == is_abort_first:
                stores[rank]._session.wait_for_key(name + (".aborted" if is_abort_first else ".confirmed"))
            if rank == 0:
                raise rootcast.UnavailableError("the broker does not answer")
        return token

    for store in stores:
        monkeypatch.setattr(store._session, "barrier", pass_barrier)
    prefixes = list(executor.map(Store._agree_on_group_prefix, stores, range(2), [2, 2]))
    assert prefixes == [f"{prefix}groups/2/{versions[2 if is_abort_first else 0]}/"] * 2


def test_pytorch_check_of_python_stores(cluster: Cluster, prefix: str) -> None:
    store = Store(prefix, cluster.endpoints[0])
    dist._test_python_store(store)
    assert store.list_keys() == ["foo", "key", "key0", "key1", "key2", "key3"]


@pytest.mark.parametrize("bad_prefix", ["", "/", "job/1", "job//"])
def test_bad_prefix(cluster: Cluster, bad_prefix: str) -> None:
    with pytest.raises(rootcast.InvalidArgumentError, match="prefix is"):
        Store(bad_prefix, cluster.endpoints[0])


def test_process_groups_without_torchrun(cluster: Cluster, prefix: str) -> None:
    script = """if True:
        import gc, sys, rootcast, torch, torch.distributed as dist
        dist.init_process_group("gloo", store=rootcast.torch.Store(sys.argv[1]), rank=int(sys.argv[2]), world_size=2)
        gc.collect()
        total = torch.ones(1)
        dist.all_reduce(total, group=dist.new_group())
        print(total.item())
        dist.destroy_process_group()
    """
    with (
        start_process(sys.executable, "-c", script, prefix, "0", endpoint=cluster.endpoints[0]) as first,
        start_process(sys.executable, "-c", script, prefix, "1", endpoint=cluster.endpoints[1]) as second,
    ):
        assert read_output(first) == read_output(second) == "2.0\n"


def start_agents(stack: ExitStack, endpoints: list[str], *arguments: str | Path) -> list[Popen[str]]:
    command = [sys.executable, "-m", "torch.distributed.run", "--rdzv-backend=rootcast", f"--rdzv-id={uuid.uuid4()}"]
    command += [f"--nnodes={len(endpoints)}", "--local-addr=127.0.0.1"]
    return [stack.enter_context(start_process(*command, *arguments, endpoint=endpoint)) for endpoint in endpoints]


def test_training_restarts_after_killed_rank(cluster: Cluster, key: str) -> None:
    with ExitStack() as stack:
        agents = start_agents(stack, cluster.endpoints[:2], "--max-restarts=3", TRAINING_SCRIPT, key, "0.1")
        assert agents[0].stdout
        line = next(line for line in agents[0].stdout if "has PID" in line)
        os.kill(int(line.split()[-1]), signal.SIGKILL)
        output = "".join(read_output(agent) for agent in agents)
    assert sorted(re.findall(r"rank (\d) started at step [1-9]\d*, and has weight 3.000", output)) == ["0", "1"]


def test_fork_server_restarts_with_empty_store(cluster: Cluster, tmp_path: Path) -> None:
    script = tmp_path / "script.py"
    script.write_text("""if True:
        import os, rootcast.torch, torch.distributed as dist
        store, _, _ = next(dist.rendezvous("rootcast://"))
        print(store.prefix.split("/")[3], flush=True)
        if os.environ["TORCHELASTIC_RESTART_COUNT"] == "0":
            os._exit(1)
    """)
    with ExitStack() as stack:
        arguments = ["--max-restarts=1", "--run-path", "--start-method=forkserver"]
        [agent] = start_agents(stack, cluster.endpoints[:1], *arguments, script)
        first_round_id, second_round_id = read_output(agent).split()
    assert first_round_id != second_round_id


def test_node_joins_later_round(
    cluster: Cluster, prefix: str, executor: Executor, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("ROOTCAST_ENDPOINT", cluster.endpoints[0])
    first, second = (
        get_rendezvous_handler(
            RendezvousParameters("rootcast", "", "42", 1, 2, local_addr=address, prefix=prefix, last_call_timeout=2)
        )
        for address in ["127.0.0.1", "127.0.0.2"]
    )
    assert first.next_rendezvous().world_size == 1
    joining = executor.submit(second.next_rendezvous)
    wait_until(first.num_nodes_waiting)
    # A loaded machine may complete a round before the second node has polled.
    while (rendezvous := first.next_rendezvous()).world_size == 1:
        pass
    assert joining.result().bootstrap_store_info == rendezvous.bootstrap_store_info
    assert first.shutdown()
    assert second.shutdown()


def test_ended_run_names_its_id(cluster: Cluster, prefix: str, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("ROOTCAST_ENDPOINT", cluster.endpoints[0])
    parameters = RendezvousParameters("rootcast", "", "42", 1, 1, local_addr="127.0.0.1", prefix=prefix)
    assert get_rendezvous_handler(parameters).shutdown()
    with pytest.raises(RendezvousClosedError, match=f"--rdzv-id '42' under prefix '{prefix}' has ended"):
        get_rendezvous_handler(parameters).next_rendezvous()


def test_unmodified_script(cluster: Cluster, tmp_path: Path) -> None:
    script = tmp_path / "script.py"
    script.write_text("import torch.distributed as d; d.init_process_group('gloo'); d.barrier(); print('passed')")
    with ExitStack() as stack:
        [agent] = start_agents(stack, cluster.endpoints[:1], "--nproc-per-node=2", script)
        assert read_output(agent).count("passed") == 2


def test_wait_counts_only_a_key_that_existed(
    cluster: Cluster, session: rootcast.Session, prefix: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    waiter, writer = (Store(prefix, cluster.endpoints[0]) for _ in range(2))
    fill_missing_values = waiter._fill_missing_values

    def wait_across(write: Callable[[], object]) -> None:
        """Make the writes after the wait's first read."""

        def write_and_fill(*arguments: Any) -> None:
            write()
            fill_missing_values(*arguments)

        monkeypatch.setattr(waiter, "_fill_missing_values", write_and_fill)
        waiter.wait(["ready/0"], timedelta(seconds=0.2))

    def set_and_delete() -> None:
        writer.set("ready/0", "")
        writer.delete_key("ready/0")

    wait_across(set_and_delete)
    with pytest.raises(dist.DistStoreError, match="wait timeout"):
        wait_across(lambda: writer.delete_key("ready/0"))
    writer.set("ready/1", "")
    with pytest.raises(dist.DistStoreError, match="wait timeout"):
        wait_across(lambda: session.delete_prefix(prefix + "ready/"))


def test_add_completes_barrier(cluster: Cluster, prefix: str, executor: Executor) -> None:
    waiter, writer = (Store(prefix, cluster.endpoints[0]) for _ in range(2))
    wait = executor.submit(waiter.barrier, "step", 2, timedelta(seconds=20))
    writer.wait(["step"])
    writer.add("step", 1)
    wait.result()


def test_late_release_ends_no_later_barrier(
    cluster: Cluster, prefix: str, executor: Executor, monkeypatch: pytest.MonkeyPatch
) -> None:
    waiter, last_rank = (Store(prefix, cluster.endpoints[0]) for _ in range(2))
    waiter.add("step", 1)
    delayed_puts = []
    with monkeypatch.context() as patch:
        patch.setattr(type(last_rank._session), "put", lambda _, *arguments, **__: delayed_puts.append(arguments))
        last_rank.barrier("step", 2)
    waiter.delete_key("step")
    wait = executor.submit(waiter.barrier, "step", 2, timedelta(seconds=1.5))
    last_rank.wait(["step"])
    last_rank._session.put(*delayed_puts[0])
    assert isinstance(wait.exception(), dist.DistStoreError)


def test_short_timeout_fails_no_write(slow_cluster: Cluster, prefix: str) -> None:
    store = Store(prefix, slow_cluster.endpoints[0])
    assert store.add("count", 1) == 1
    store.set_timeout(timedelta(milliseconds=1))
    assert store.add("count", 1) == 2
