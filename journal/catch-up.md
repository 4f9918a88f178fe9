# A member that is far behind

Release 0.4.0 replaced the copies, the route switch, the pacer and the hedges to the leader. c44952b is the last commit with them. See [replication-credit.md](replication-credit.md) and [parent-choice.md](parent-choice.md).

## Problem

A follower that restarted at peak was 710,000 versions behind after 30 s, and handoff p50 rose from 74 to 262 ms meanwhile. In other runs, followers that had
never stopped were sent the whole store, some of them repeatedly. [leader-change.md](leader-change.md#method) describes the cluster of the measurements below.

## Checkpoints for healthy followers

In an overloaded run of 0.2.0, a member's recovery forced an election, which the same leader won. 20 ms later that leader began to send checkpoints to two followers that had been a few entries behind.
With the third still catching up, nothing was committed for about 10 s.

A Raft follower answers an append of an old term with a `MsgAppResp` that has its own term and no index, to depose the sender. Appends and votes use different connections here, so
under load the answer can arrive after that sender has won the new term. Raft then reads it as an acknowledgment of index 0, and continues from index 1, which only a checkpoint covers.
Each recovery and each added member ends a term in this way. At full scale, the transfer to a running follower and the `zipf` run with 4,119 failures both came during or just after `member add`.

The leader now drops that message if it has the leader's own term, which also works with followers of earlier releases. With one follower behind a delay of up to 100 ms, the simulation
reproduced the transfer with its third seed. Removing the election was not tried: it is how [a recovering member](rejoin-protocol.md) fences its forgotten votes, and it takes 0.1 to 0.2 s.

## Keeping the log

A checkpoint dropped the log up to the previous one, unless a transfer was running. A member that had just installed a checkpoint is as far behind as its transfer took, so the next
checkpoint could drop what it needed, again and again.

| Option | Result |
|---|---|
| Keep what the leader's `Progress` needs | Not built. It is reset by each election, and only the leader has it |
| Keep what each peer's last report needs, while that is smaller than the checkpoint | **Chosen.** It needs no new message, and every member can do it |
| The same bound for a peer that is down | Rejected: a dead machine would cost every other member a copy of the data. Its bound stays 2 GiB |

At peak, a follower that was away for 20 s, and 820,000 versions behind, caught up from the log in 9 s. The checkpoint had 660 MB. This was not compared with 0.2.0 on machines; a member test covers it.

## Pace

With spare bandwidth, 0.2.0 already caught up at 3.3 times the commit rate, about 65 MB/s, with no clear effect on commits. On a saturated link the old entries fill the leader's queue, which each commit crosses twice.

| Members' links | Pace | Catch-up, in multiples of the commit rate | Handoff p50 before and during, ms |
|---|---|---|---|
| Unlimited | None (0.2.0) | 3.3 | 28, 38 |
| | Four times the commit rate, and at least 64 MiB/s (`fe8e3d7`) | 3.3 | Steal time hid any effect |
| | By commit latency | 3.1 | 19, 21 |
| 900 Mbit/s | None (0.2.0) | 3.0 | 26, 60 |
| | None (`b61c7e8`) | 3.2 | 24, 56 |
| | By commit latency | 3.2 | 21, 44 |

**Chosen:** by commit latency, although its gain is small and from one run. The fixed pace exceeds the spare bandwidth of the slow link, and would halve the transfers to two learners on a fast one.
With unlimited links the pace was not the limit: 15 MB waited in the connection's queue. Whether that is TCP or the follower's loop was not measured.

Two further changes were not measured by themselves:

- A follower with more than 112 MiB of unapplied entries dropped further ones, which by the code makes the leader resend its window of 16 MiB without pause. It now holds them unacknowledged. No run reached that backlog.
- The leader reads the next 8 MiB of the log while it sends the previous ones. Those reads were never on the Raft loop.

Serving old entries from a follower was not built. It needs a new message and a fallback, and gains only while the leader's link is saturated.

## `zipf` while two learners join

Both learners started empty 3 s into a run of 26 s, and the brokers' cluster file listed them. Neither build had a failed request. Handoff p99 over 2 s reached 807 ms with 0.2.0 and 403 ms with `b61c7e8`,
but generators were late by up to 618 and 120 ms at p99, so that ranks nothing. The learners had caught up after 18 and 14 s. The failures at full scale were therefore **not reproduced**; the
spurious checkpoints, which did not occur in these two runs and take minutes with 50M keys, remain the likeliest cause.
