# Abandoned contenders

A contender's key holds its lock for as long as its lease lives. In release 0.9.0, Go, C and asyncio each tried one deletion, and otherwise stopped the lease's renewals.
That fallback failed in both directions. It removed nothing if the lease was resumed or another process renewed it, and it cost a healthy caller all its leased keys.

## The client owns the deletion

Every client now has one rule: the key of a failed `Lock` or `Unlock` is deleted by a task of the client, which stops only when the client closes or the store is replaced.

1. If the commit that puts the key has an unknown outcome, the task repeats it under its ID, and so learns the key's name.
2. If the store has evicted that commit's record, no attempt can apply any more. The task lists the queue, and finds the key by the random part of its value.
3. It deletes the key. A denial is retried each second, since a grant that returns within the TTL keeps the key alive.

Closing a client, and the end of a Python interpreter, also abandons the calls that still wait, and waits for the task. A lease that the process granted expires without it, so 1 s suffices.
A resumed lease may not, so the wait is then its TTL, up to 30 s.

| Option | Why not |
|---|---|
| The lease's renewals own the deletion | They stop at `ErrLeaseUnconfirmed`, which is when it is needed, and C's `unlock` has no lease |
| The broker deletes the key when the connection closes | The broker's own restart is a common cause of the failure |
| Wait under a private lease, and put the key again under the caller's at its turn | The second put changes the key's version. That is the fencing token, and would exceed the tokens of the contenders behind it |
| The same, with an operation that changes a key's lease and keeps its version | It would also remove a killed waiter. It needs a new kind of write, a fallback below level 8, and a commit in each handover. Not built |

So a waiter that is killed under a lease that another process renews still leaves its key, as a killed holder does.

## Exit

The C library's destructor first closed each client, which deadlocked when a signal handler called `exit`. A timed lock and a rule for when it may allocate fixed that.
It still made other threads' calls return `ROOTCAST_CLOSED` into a program whose `atexit` handlers had run.

It now only waits for the deletions of calls that have already failed, and uses only atomic variables. A call that is in progress leaves its key, as after a kill.
Suspending such a call after its deletion was rejected: it keeps the locks and allocations in the destructor, and a later destructor that joins the thread would hang.
Python still drains at the end of the interpreter, which is in no signal handler, and after which no thread returns to the program.

## Copies

A copy of a contender's key has no owner at all. Evaluation and exports see no leases, so the key's value carries a marker, and they omit it.

The first idea needed no change to the store: a contender could ignore a key whose version differs from the one in its name. But a copy or an import over a live lock rewrites the holder's key, and the lock would then have two holders.
A marker that names the lock's prefix fails for a copy that is later copied back.

History repeats commits without their feature level, so a `CommitList` records its last version that had the old rule.

## Cost

An uncontended lock and unlock, in ms, on an idle machine with 32 cores and the cluster of `rootcast dev`. Each figure is the median and the range of five alternating runs, of 1,000 pairs or 100 commands.

| Client | Before | After |
|---|---|---|
| Go | 2.66 (2.64 to 3.21) | 2.97 (2.63 to 3.35) |
| C | 2.50 (2.13 to 2.89) | 2.58 (2.04 to 2.98) |
| Python | 2.53 (2.14 to 3.00) | 2.28 (2.18 to 2.90) |
| `rootcast lock` | 30.4 (29.2 to 32.3) | 32.2 (30.0 to 34.1) |

Each later median is within the earlier range, and the requests are the same: two commits and a listing. The command was 0.4 to 3 ms slower in all five pairs.
