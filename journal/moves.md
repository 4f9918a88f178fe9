# Moves, sequential keys and prefix conditions

## Problem

On 0.8.0, 200 workers claimed about 230 jobs a second from one queue, with 90 conflicts for each claim. Archiving a job lost keys that
were written between the listing and the deletion, and a watch skipped transitions.

## Design

Only the chosen options were built, except where a figure is given.

| Question | Chosen | Rejected |
|---|---|---|
| Reading a range in the middle of a batch | `Editor.Scan` merges the tree with an ordered index of the buffered puts, which only scans build | Applying the batch before each scan, which hashes two paths for each claim |
| The deleted head of a queue | Each start key remembers where its superseded keys end. If scans still skip as much as a flush costs, the editor flushes | Only the flush: 15 to 19 µs for a claim, against 6 to 7 µs |
| What a move returns | The count, and 16 KiB of names for a commit | Values. Claims of 1 KiB at 20,000/s would shrink every job's deduplication window to 6 s |
| Encoding of names | Words in the reply's list of integers | A new field. A relay of 0.8.0 forwards the commit but rejects a longer reply, which would make a successful move's outcome unknown |
| Overwriting | Two more kinds | A flag in the kind. Level 6 would have to undo it to refuse with the text of 0.8.0 |
| A collision | The new error `ErrKeyExists` | `ErrConditionFailed`, on which compare-and-swap loops would spin, and which has no condition to name |
| A moved key's lifetime | Resolved after evaluation, from the write that precedes the put | Reading leases in evaluation. History repeats evaluation with only a tree |
| Sequential put | A blind write, whose key the client derives from the version | Checking that the key is absent. A read ends the overlap of execution and tree building |
| Range deletion | The fewest prefixes that cover the existing keys: about 10 for each digit of the bounds | One deletion for each key, which cannot trim 6M events. A new kind of write, which leases, quotas, announcements, watches and both deletion tables would have to learn |
| Prefix condition: writes | A scan of the prefix's versions | A version for each directory, which every plain put would pay for. A maximum version in each node, which changes the tree's format |
| Prefix condition: deletions | A table of the newest deletion in each directory, compacted by hash | The log of the last 65,536 deletions, which 20,000 claims a second overrun in 3 s. Comparing key counts, which misses a key that was created and deleted |

## A wrong guess

A move leaves its lease's key count unchanged, so it first counted nothing against the limit. But a leased put counts nothing either if its key had that lease
before the commit. A move followed by a put of its source therefore grew a full lease by one key each time. Moved keys now count if the commit also has a leased put.

## Small commits with much work

A commit of 30 bytes can copy 100,000 keys, and it is neither staged nor paced. Pacing at a broker cannot bound that: the work is unknown until execution,
and one batch can hold a thousand such commits. The state machine therefore charges estimated time against a quarter of log time, and refuses the excess as overloaded.
The allowance is one replicated number, so one user can delay another's large moves, but not its other commits. A table by user would multiply the bound by the number of users.
A newest version in each node would make the condition logarithmic, but would do nothing for copies.

Eight loops of one user for 6 s, beside 250 puts a second, on 8 cores. One run, before the two changes below:

| The user's commit | Its commits | The puts' p50, p90, p99 in ms |
|---|---|---|
| None | 0 | 0.9, 1.2, 3.0 |
| Copy of 100,000 keys | 5 | 1.5, 149, 249 |
| Condition on 100,000 keys | 303 | 3.8, 12, 34 |
| 100,000 plain puts | 11 | 1.0, 11, 36 |

The share holds, but one largest move still stalls other commits several times longer than the largest plain commit, because it reads each key.
Reusing the scanned items and sizing the write set first, together, took a move of 100,000 keys from 350 to 235 ms, and a copy from 185 to 120 ms, on 2 cores with the tree's build.

## Locks

The least sequential key holds the lock, and each contender watches its predecessor. A new contender lists the queue once, which delays no handover. One that wakes reads two keys.
A reverse range would make the first step logarithmic too. [abandoned-contenders.md](abandoned-contenders.md) describes how a failed call leaves the queue.

## Logs

A prefix watch misses no sequential key, but it remembers all of them, and after a stall of 10 s compares the whole prefix. `FollowSequence` pages from its last key instead, without a pin.

## Results

`run --scale local --workload scheduler --keys 100000 --warmup 1s --duration 3s` on a 32-core EPYC with other tenants, alternately with the emulations on 0.8.0's calls. No call failed.

| | Emulated | Now | Goal |
|---|---|---|---|
| Claims/s of 200 workers, with the read of the value | 147, 234, 248 | 33,959, 37,620, 39,578 | 20,000 |
| Archive, p99 ms | 14.2, 11.1, 9.9 | 3.5, 3.3, 3.2 | One commit |
| Locks/s, 4 contenders | 361, 432, 449 | 443, 453, 490 | |
| Locks/s, 1,000 contenders | 186, 272, 268 | 334, 352, 372 | Half of the above |

With `--phases events --commit-rate 100000 --duration 60s`, both followers read all 6.1M events in each of three runs, one of them after stalling for the whole minute.
Delivery p99 was 401, 85 and 36 ms, of which the generator's lateness was 385, 69 and 24.
Claims are a closed loop of 5 ms. At 6 to 7 µs each, the executor's roofline is about 150,000 a second. A lock's handover is a commit, a watch's reply and a listing, in series.

## PyTorch's queue

A pop moves the head to a key of its own. The queue's length is a counter, which `check` reads in one snapshot with other keys, so a pop of an empty queue must not decrement it.
No condition says "not empty". The pop therefore puts a sentinel last in the queue and another at its destination: the move collides exactly if the queue is empty.
Decrementing in a second commit would leave the length wrong after a crash.

| Seconds for 512 elements, on 2 cores | Before | Now |
|---|---|---|
| 1 consumer of a filled queue | 0.70, 0.53, 0.68 | 0.57, 0.73, 0.73 |
| 64 consumers of a filled queue | 4.2, 3.9, 4.6 | 0.10, 0.15, 0.11 |
| 1 consumer beside the producer | 0.77, 0.63, 0.77 | 0.71, 0.84, 0.77 |
| 64 consumers beside the producer | 3.1, 3.0, 3.5 | 1.4, 1.8, 1.7 |

A push still wakes every blocked consumer, which is the cost in the last row.
