# The owner of a round's outcome

## Problem

The C session forgot a round when it learned the outcome. The blocking Python client then kept a success in a table for each thread, and asyncio in another
for each session. Each hand-over had a gap, and neither kept an abort. A call that fell into a gap joined the next round, and released the other ranks early.

## Options

| Option | Result |
|---|---|
| Keep the round's identity until the caller has the outcome, and ask the store again | Not built. An allgather's values can have expired by then |
| One table in Python | Not built. A call must wait for an overlapping one, with a timeout, signals and the cancellation's eventfd, all of which only the C library has |
| The C session's record keeps the outcome until it is acknowledged | Chosen. `clients/c/round.c` |

A call references the record when it is made. For asyncio that is in the event loop, and not in the worker: a canceled call whose thread starts late would otherwise
arrive in the next round. One call at a time sends requests. An overlapping call waits for it, and then takes its outcome or continues its round.
This deleted both Python tables, and the C rules for calls that share a ticket.

C acknowledges by returning. Python must acknowledge without a later point at which CPython runs a signal handler, and those follow every call of a C function.
So `RoundCall.result` is a property whose getter is C, and each public method reads it in its return statement.
On 3.10 one point remains, in the caller's frame after the return. No library can close it. From 3.11 only [some forms of call](bugs/unpacked-arguments-lose-round.md) have it.

Go needed no change: a call returns its outcome or leaves the round in the session, and nothing can interrupt it in between.

## Tests

A handler that sets its own signal again with a `del` statement runs at every point at which CPython checks for signals. test_rounds.py raises at each in turn.
It replaces a test that raised in the constructor of the token, which Python code no longer calls.
Go cancels a context at each of its uses, and C cancels after a growing number of signals.

## Cost

Microseconds for a call from Python, in three alternating runs on four cores that ran other tests too, with one member and one broker:

| Call | Before | After |
|---|---|---|
| `barrier` of one rank | 731, 879, 989 | 768, 860, 895 |
| asyncio `get` | 68, 78, 91 | 67, 71, 74 |
| The same from 32 tasks | 51, 51, 58 | 37, 45, 45 |

A call that overlaps another of its rank polls, and so learns the outcome up to 200 ms later. An outcome that no call collects stays until the session is freed,
and counts among its 262,144 unresolved rounds.
