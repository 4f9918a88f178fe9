# Barrier rounds

## Problem
A barrier's name is reused, arrivals are resent after every reconnect, and replies get lost. A resent arrival must
never count in the next round, and a rank whose release was lost must still learn of it, even after the job's prefix was
deleted. State must be bounded although job names never repeat.

## Options
These were decided by counterexample; only the last was built.

| Option | Why not |
|---|---|
| A key in the tree with the version of the last completion | Deleting the job's prefix deletes it. A rank whose reply was lost then opens a new round and waits alone. The keys also show in listings |
| A counter for each name, outside the tree | It can never be dropped: after a reset to 0, an old arrival looks current |
| The store's version as the round | Correct, but every caller reads a different one, so arrivals cannot merge on the way up |
| One sequence for the outcomes of all barriers, and a bounded FIFO of them | Chosen |

An arrival carries a position in that sequence, and gets the first completion or deletion of its name after it. Any
position between the name's last outcome and now is correct. `DescribeBarrier` picks the highest of that last outcome,
the eviction horizon, and the sequence rounded down to a multiple of 1,024, so that concurrent callers get the same one.

## Eviction: the first rule was wrong both ways
The first rule was "take the first recorded outcome, else join the open round, else report forgotten below the horizon".
It has two counterexamples, which `TestEvictedRoundIsNotMistakenForLaterOne` covers:

1. The arrival's true outcome was evicted, and the name's next round is open. The arrival counts in that round.
2. The same, but the next round has completed. The arrival is released by it, even if its own round was deleted.

Refusing every position below the horizon fixes those, but breaks a round that stays open while 262,144 other barriers
complete: its own waiters could not resend. So each round records a floor when it opens: its name's last outcome, or the
horizon if there is none. No earlier outcome of the name lies above the floor. An arrival below the floor is forgotten,
whatever the horizon is by then. The outcome keeps the floor, so a long round's lost release can still be repeated.

## Timeouts
A round ends at its latest arrival's deadline, in log time, and records no outcome. A caller with time left arrives again
at the same position. Log time stands still without a leader, so a round can last longer than asked, never shorter. A
rank that gave up stays counted while others keep the round open.

## Snapshots and cost
Rounds and outcomes are in copy-on-write B-trees. That gives a constant-time snapshot for checkpoints, a `DescribeBarrier`
without a lock, and a range scan for prefix deletion. A round's bitset is copied once for each `Publish` that changes it.
248,000 ranks, as 4,000 merged arrivals in 40 published entries, applied in 10 ms (one run, on a shared machine).
