# Known issues that are limits

In each, a process would have to tell apart two situations that look the same to it and need opposite answers. Only the last can give a wrong read or lose a write.

## A SIGTERM to every process can end a checkpoint step

Stated in docs/mpi.md and docs/command-line.md. Its script is `broadcast-sigterm-kills-checkpoint-step` in test/known-issues of 6c69ff6.

| The command has SIGTERM, and its program has a young child | The child must |
|---|---|
| Only the command was signaled, and the child is a worker | Get SIGTERM |
| The program was signaled too, and its handler started the child | Not get it |

`siginfo` does not name a signal's other targets, schedulers signal processes one by one with any delay, and Linux keeps no record of a handled signal.
[Stopping the tree](sigterm-to-a-stopped-tree.md) does not help, because the handler has run before the command acts.

- [An idle process that detects the broadcast](bugs/second-sigterm-kills-checkpoint-step.md) (c7f9981) left the processes that the sender omitted without any SIGTERM.
- A prototype that signaled only direct children passed the case. But `trap : TERM; solve; save` then never saved, because the shell waits for `solve`.

## A pin that is renewed on a cut-off member expires on the others

Stated in docs/consistency.md. Its script is `partition-expires-pin-on-other-broker` in test/known-issues of 6c69ff6.

The majority hears nothing from a member, whether it is cut off and renews a pin, or is dead. It has these choices for a version that only that member may have:

| Choice | Result |
|---|---|
| Keep every such version | Memory grows with an outage of any length |
| A retryable error | [Built and undone](bugs/partition-expires-pin-on-other-broker.md) (8ec402c): beside one hung member, a watch or a large read retried its expired version forever |
| Keep the pins of its last report for 10 minutes (release 0.10.0) | [Covers](bugs/partition-expires-renewed-pin.md) the pins from before the partition, for that long |
| `ErrSnapshotExpired` (kept for the rest) | The reader starts again, and sees no wrong data |

## A hedged write can have an unknown outcome without a majority

Stated in docs/consistency.md. Its script is `hedged-write-unknown-without-majority` in test/known-issues of 6c69ff6.

One relay has refused the write, and the other has not. That one may be about to refuse it, or may hold it until a majority returns and then pass it on.
`ErrUnavailable` promises that no attempt is applied, so it would be a wrong answer in the second situation. `TestRefusalOfHedgedCommitAwaitsTheHedge` has a hedge that is applied after the first refusal.

A longer wait for the second relay would lower the frequency, and delay every retry; a paused relay outlasts any wait. Without hedges, a write to a paused relay has an unknown outcome too.
[The observed frequency](bugs/hedged-write-unknown-without-majority.md) was 3 of 1,120 writes on an overloaded machine. Why those three had no second refusal was not traced, so some occurrences may be avoidable.

## A node-redis program that never pauses stays refused

Stated in docs/redis.md. After a failure, a client that sends 16 KiB in every iteration of its event loop is either draining one long pipeline, whose writes must be refused,
or issuing new writes. RESP has no mark between them, and the bytes and their timing are the same. [Measured](redis-failed-pipelines.md#node-redis): 0.8.0 served 39 of 40 new pipelines,
and therefore also applied 984 of 1,000 writes behind a failure. Ending the connection does not help, since node-redis sends its unsent commands on the next one.

## An undetected rollback beside a lost disk

Stated in docs/consistency.md. Of three voters, A has its disk, B an empty one, and C has rebooted. B has rebooted too, every broker has restarted, and no learner runs.

| History | They must |
|---|---|
| A stopped, B lost its disk, and C rebooted, with no write in between | Resume. Nothing is lost |
| A stopped. B and C committed writes, or replaced A by a new machine. Then B lost its disk, and C was restored from a copy made when A stopped | Refuse |

The three disks, witnesses and cluster files have the same bytes in both, so no protocol among them can differ. Refusing both would make every power loss that destroys one disk need an operator
and a new store ID. The same holds if all disks are reverted, which looks like a power loss alone.

This argument once covered every such loss. It compared only the voters' logs, and so ignored [learners, recovery epochs, corrupt directories, dropped frames and witnesses](recovery-evidence.md), and [brokers](broker-evidence.md).
