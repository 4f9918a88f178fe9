"""Compares the numbers in the Python client with those of the Go source."""

import go_constants

import rootcast
import rootcast.torch
from rootcast import Condition, Operation


def test_error_codes() -> None:
    expected = {name: code for name, code in go_constants.CODES.items() if name != "OK"}
    assert {name: getattr(rootcast, f"{name}Error").code for name in expected} == expected


def test_condition_kinds() -> None:
    conditions = {
        "VersionEquals": Condition.version_equals("a", 1),
        "ValueEquals": Condition.value_equals("a", b"1"),
        "Absent": Condition.absent("a"),
        "UnchangedSince": Condition.unchanged_since("a", 1),
        "PrefixUnchangedSince": Condition.prefix_unchanged_since("a/", 1),
    }
    assert {name: condition.kind for name, condition in conditions.items()} == go_constants.CONDITION_KINDS


def test_operation_kinds() -> None:
    operations = {
        "Put": Operation.put("a", b"1"),
        "Delete": Operation.delete("a"),
        "DeletePrefix": Operation.delete_prefix("a/"),
        "DeleteRawPrefix": Operation.delete_prefix("a", raw=True),
        "Add": Operation.add("a", 1),
        "Append": Operation.append("a", b"1"),
        "PutIfAbsent": Operation.put_if_absent("a", b"1"),
        "PutIfPresent": Operation.put_if_present("a", b"1"),
        "PutSequential": Operation.put_sequential("a/", b"1"),
        "DeleteRange": Operation.delete_range("a", "b"),
        "Move": Operation.move("a/", "b/"),
        "MoveOverwriting": Operation.move("a/", "b/", overwrite=True),
        "Copy": Operation.copy("a/", "b/"),
        "CopyOverwriting": Operation.copy("a/", "b/", overwrite=True),
    }
    assert {name: operation.kind for name, operation in operations.items()} == go_constants.OPERATION_KINDS


def test_limits() -> None:
    assert Operation.move("a/", "b/").delta == go_constants.ALL_KEYS
    assert rootcast.torch._MAX_KEY_BYTES == go_constants.MAX_KEY_BYTES
    assert rootcast.torch._MAX_READ_KEYS == go_constants.MAX_READ_KEYS
