"""Runs one session for the fault runner. internal/harness/faults/driver.go describes the protocol."""

import functools
import sys
from collections.abc import Iterator, Sequence
from typing import NamedTuple

import rootcast
from rootcast import Condition, Entry, Freshness, Operation, Token, Transfer


class Response(NamedTuple):
    token: Token = Token(0, 0)
    entries: Sequence[Entry] = ()
    is_reset: bool = False
    results: Sequence[int] = ()
    code: int = 0
    message: str = ""
    failed_condition: int = 0
    are_writes_applied: bool = False

    def print_line(self) -> None:
        entries = [f"x{entry.key.hex()} x{entry.value.hex()} {entry.modified_version}" for entry in self.entries]
        numbers = *self.token, self.failed_condition, int(self.is_reset), len(self.results), len(entries), *self.results
        message = "x" + self.message.encode().hex()
        print(self.code, message, int(self.are_writes_applied), *numbers, *entries, flush=True)


def convert_commit(commit: rootcast.CommitResult) -> Response:
    numbers, keys = [], []
    for result in commit.results:
        if isinstance(result, Transfer):
            numbers.append(result.key_count)
            keys += result.keys
        elif isinstance(result, bytes):
            keys.append(result)
        elif result is not None:
            numbers.append(int(result))
    return Response(commit.token, [Entry(key, b"", 0, commit.token) for key in keys], results=numbers)


EXACT_MODE = 5


def build_freshness(mode: int, token: Token, staleness_ms: int) -> Freshness:
    return [
        rootcast.SESSION,
        Freshness.at_least(token),
        rootcast.LATEST,
        Freshness.max_staleness(staleness_ms / 1000),
        rootcast.EVENTUAL,
        Freshness.exactly(token),
    ][mode]


class Driver:
    def __init__(self) -> None:
        self.session = rootcast.Client().new_session()
        self.watch: rootcast.Watch | None = None
        self.follower: rootcast.Follower | None = None
        # From the first "lock" after a grant or revocation to the next one.
        self.lock_lease: rootcast.Lease | None = None
        self.lock: rootcast.Lock | None = None
        self.exact_token: Token | None = None
        self.words: Iterator[str] = iter(())

    def take_number(self) -> int:
        return int(next(self.words))

    def take_bytes(self) -> bytes:
        return bytes.fromhex(next(self.words)[1:])

    def take_condition(self) -> Condition:
        kind, key, value, version = self.take_number(), self.take_bytes(), self.take_bytes(), self.take_number()
        return [
            Condition.version_equals(key, version),
            Condition.value_equals(key, value),
            Condition.absent(key),
            Condition.unchanged_since(key, version),
            Condition.prefix_unchanged_since(key, version),
        ][kind - 1]

    def take_operation(self) -> Operation:
        kind, key, value, delta = self.take_number(), self.take_bytes(), self.take_bytes(), self.take_number()
        lease_id = self.take_number() or None
        return {
            1: Operation.put(key, value, lease_id=lease_id),
            2: Operation.delete(key),
            3: Operation.delete_prefix(key),
            4: Operation.delete_prefix(key, raw=True),
            5: Operation.add(key, delta),
            6: Operation.append(key, value),
            9: Operation.put_if_absent(key, value),
            10: Operation.put_if_present(key, value),
            11: Operation.put_sequential(key, value),
            12: Operation.delete_range(key, value),
            13: Operation.move(key, value, limit=delta),
            14: Operation.move(key, value, limit=delta, overwrite=True, lease_id=lease_id),
            15: Operation.copy(key, value, limit=delta),
            16: Operation.copy(key, value, limit=delta, overwrite=True, lease_id=lease_id),
        }[kind]

    def read_entries(self, kind: str, freshness: Freshness, timeout: float) -> list[Entry]:
        if kind == "list":
            prefix, one_level, keys_only = self.take_bytes(), bool(self.take_number()), bool(self.take_number())
            start, end, limit = self.take_bytes(), self.take_bytes(), self.take_number() or None
            reverse, is_count = bool(self.take_number()), bool(self.take_number())
            if is_count:  # which is reported as the version of a single entry
                key_count = self.session.count(prefix, freshness, start=start, end=end, limit=limit, timeout=timeout)
                return [Entry(b"", b"", key_count, self.exact_token or self.session.token)]
            list_range = functools.partial(self.session.list, start=start, end=end, limit=limit, reverse=reverse)
            return list_range(prefix, freshness, one_level=one_level, keys_only=keys_only, timeout=timeout)
        keys = [self.take_bytes() for _ in range(self.take_number())]
        if len(keys) != 1:
            return self.session.get_many(keys, freshness, timeout=timeout)
        read_key = self.session.get if kind == "read" else self.session.wait_for_key
        try:
            return [read_key(keys[0], freshness, timeout=timeout)]
        except rootcast.NotFoundError as error:
            return [Entry(keys[0], b"", 0, error.token)]

    def read_follower(self, freshness: Freshness, timeout: float) -> Entry:
        """An empty key continues the last follower."""
        key, is_sequence = self.take_bytes(), self.take_number()
        if key or not self.follower:
            offset, after_key = self.take_number(), self.take_bytes()
            if is_sequence:
                self.follower = self.session.follow_sequence(key, after_key, freshness)
            else:
                self.follower = self.session.follow(key, offset, freshness)
        return self.follower.read_entry(timeout)

    def run_request(self, line: str) -> Response:
        self.words = iter(line.split())
        session, kind, timeout = self.session, next(self.words), self.take_number() / 1000
        mode, token = self.take_number(), Token(self.take_number(), self.take_number())
        self.exact_token = token if mode == EXACT_MODE else None
        freshness = build_freshness(mode, token, self.take_number())
        if kind in ("grant", "revoke") and self.lock_lease:
            self.lock_lease.close()
            self.lock_lease = None
        match kind:
            case "commit" | "fence":
                condition_count, operation_count = self.take_number(), self.take_number()
                conditions = [self.take_condition() for _ in range(condition_count)]
                operations = [self.take_operation() for _ in range(operation_count)]
                if kind == "fence":
                    name, rank, size = self.take_bytes(), self.take_number(), self.take_number()
                    return Response(session.fence(name, rank, size, operations, timeout=timeout))
                return convert_commit(session.commit(operations, conditions, timeout=timeout))
            case "observe":
                session.observe(str(token))
                return Response()
            case "barrier":
                return Response(
                    session.barrier(self.take_bytes(), self.take_number(), self.take_number(), timeout=timeout)
                )
            case "allgather":
                name, rank, size = self.take_bytes(), self.take_number(), self.take_number()
                values = session.allgather(name, rank, size, self.take_bytes(), timeout=timeout)
                return Response(session.token, [Entry(b"", value, 0, session.token) for value in values])
            case "lock":
                name, lease_id = self.take_bytes(), self.take_number()
                self.lock_lease = self.lock_lease or session.resume_lease(lease_id, timeout=timeout)
                self.lock = session.lock(name, self.lock_lease, timeout=timeout)
                return Response(session.token, [Entry(self.lock.key, b"", self.lock.fencing_token, session.token)])
            case "unlock":
                assert self.lock
                return Response(self.lock.unlock(timeout=timeout))
            case "follow":
                entry = self.read_follower(freshness, timeout)
                return Response(entry.snapshot, [entry])
            case "grant":
                lease = session.grant_lease(self.take_number() / 1000, timeout=timeout)
                lease.close()  # the runner decides when a lease is renewed
                return Response(Token(session.token.store, lease.id))
            case "renew":
                session.resume_lease(self.take_number(), timeout=timeout).close()
                return Response()
            case "revoke":
                return Response(session.revoke_lease(self.take_number(), timeout=timeout))
            case "watch":
                key, open_watch = self.take_bytes(), session.watch_prefix if self.take_number() else session.watch
                self.watch = self.watch or open_watch(key, freshness)
                return Response(*self.watch.read_batch(timeout))
            case _:
                entries = self.read_entries(kind, freshness, timeout)
                return Response(entries[0].snapshot, entries) if entries else Response()


def serve_requests() -> None:
    driver = Driver()
    Response().print_line()
    for line in sys.stdin:
        try:
            response = driver.run_request(line)
        except rootcast.ConditionFailedError as error:
            response = Response(error.token, code=error.code, message=str(error), failed_condition=error.index)
        except rootcast.Error as error:
            response = Response(code=error.code, message=str(error), are_writes_applied=error.are_writes_applied)
        response.print_line()


if __name__ == "__main__":
    serve_requests()
