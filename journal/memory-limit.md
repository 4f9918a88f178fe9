# A store that outgrows its members' memory

All figures are single runs on three cores of a shared virtual machine. Byte counts can be trusted, and times only roughly.

## Problem

Release 0.8.0, three members under `prlimit --data` of 3 GiB with `GOMEMLIMIT=2GiB`, values of 1,000 B: all three panicked at 1,779,168 keys with
`slab: out of memory: mapping 1073741824 bytes`, and again at each restart. Nothing could be deleted. Every member applies the same log, so
they fail together. The only guard was a quota of 16 GiB on the keys and values, which knew nothing of the machine.

## What the state machine counts

A refusal must be the same on every member, so it can rest only on replicated numbers.

| Option | Result |
|---|---|
| Lower the quota on keys and values | Memory is 1.03 to 4.5 times that size, by shape. A safe factor wastes three quarters |
| Bytes plus a constant for each key | Misses long keys: a key of 1,024 B takes 2,400 B, because its leaf's parent has a copy |
| The exact size of the tree's nodes | Known only after a build, and members build at different entries. An insertion or a deletion can split any number of nodes, so no cheap bound exists |
| The leader measures, and moves a quota on bytes each second | Needs the worst factor between two reports, so it refuses a bulk load early and then accepts it again |
| **A *footprint* for each entry, summed in the nodes** | Chosen. It is additive, so a commit's growth is exact before the build, and a prefix costs two paths |

The first two were rejected from the measurements below, and the next two on paper. The sum takes 8 bytes in each node's header, outside the hash.
`BenchmarkCommit` at 1M keys, three alternating runs: 3.17 to 3.37 ms for 1,000 keys before, and 3.16 to 3.19 ms after. The other sizes also differ by no more than their noise.

Memory for each entry with random keys, from `TestFootprintCoversTheMemoryOfEachShape`, and as a part of the footprint:

| Key | Value 0 B | 110 B | 1,030 B | 2,049 B | 16 KiB | 1 MiB |
|---|---|---|---|---|---|---|
| 4 B | 18, 0.90 | 145, 0.94 | 1,230, 0.97 | 2,337, 0.97 | 17,571, 1.01 | 1,083,099, 0.98 |
| 40 B | 62, 0.93 | 192, 0.94 | 1,270, 0.94 | 2,381, 0.97 | 17,614, 1.01 | 1,083,138, 0.98 |
| 1,024 B | 2,400, 0.97 | 2,464, 0.95 | 3,421, 0.96 | 4,670, 0.96 | 19,899, 1.00 | 1,085,280, 0.98 |

Keys that share long prefixes take less than they are charged: 154 B against 205 B for sequential keys of 40 B with values of 110 B.
That is the largest waste. A member could report the difference as extra quota, but needs a second sum in each node for it. Not built.

Leases and TTLs are on the Go heap. They have a quota of their own, because an rlimit counts what either allocator has ever mapped:
memory that the tree has given back does not serve the heap. A lease was guessed at 256 B and measured at 413 B. A TTL on a key of 40 B measured 152 B, and is charged 168 B.

## How a member divides its limit

`internal/member/memory/model.go` has the whole division. The log carries only the resulting quotas, so it can change in any release.

The quota is half of what remains for nodes. A received checkpoint is verified beside the old tree, and an export retains its snapshot while commits replace it.
Releasing each part of `Tree.Split` once it is written would lower the usual peak but not the bound, since overwrites can outrun a paced checkpoint. So it was left alone.
200M keys of 150 B therefore need a limit of about 84 GiB. With 1.5 copies, or with credit for shared prefixes, they would need about 64 GiB.

Checkpoints, transfers, backups, pins and the window can each retain a tree. A reserve for each would waste most of the limit.
They share the second half instead, and `slab` calls the governor from within the allocation that passes the budget. It collects, drops the history,
and aborts the newest export, until the nodes fit. A timer was not enough: only a collection frees nodes, and a replay or an import has no tick.
The oldest export is aborted last, so that none starves.

### From two copies to four thirds

Both reasons for the second copy were later removed. An export frees the nodes that it has passed ([checkpoint-runs.md](checkpoint-runs.md)), and a reception needs no second tree.
The spare is now a quarter of the nodes' budget, so 200M keys of 150 B need a limit of 58 GiB instead of 84. By the formula in that entry, a third of a tree covers an export during which
each leaf is replaced 2.3 times. A transfer of 200M keys at 200 MB/s beside 160,000 scattered commits a second replaces each about once (calculated).
The price is that a transfer or backup of a full store no longer completes under every load. Limits up to 3 GiB keep two copies.

| Option for a reception | Result |
|---|---|
| Drop the own tree when the transfer starts | Rejected on paper. Each failed transfer would cost a reload, and a member could not lead meanwhile |
| Share equal nodes with the own tree | Rejected on paper. After scattered writes few are equal, so it bounds nothing |
| Always receive to the disk, and then load | One path, but every catch-up pays the load, and no checkpoint is verified before its installation |
| **Import in memory until that exceeds the budget, and then continue on the disk only** | Chosen. Raft continues during the load, so the leader keeps the later log. A checkpoint that then fails to load is a corrupt disk, and the member recovers from its peers |

The first version published the empty state to all observers, to make the frontends release their trees. The simulation reported a serving member with store 0.
The member now stops serving for the load, and only the frontends are told.

Free slots count as stranded beyond the same ratio. With the old ratio of two, deleting every other large value and refilling with another size would have needed 1.125 times the budget.

## A store above its quota

A member under an `RLIMIT_DATA` of 1 GiB with 480,000 values of 1,000 B panicked after 12 to 28 s of scattered overwrites of the same size, and one of 3 GiB
with 1,750,000 after 55 s. There were two causes:

- **Each abort added a step to the slabs.** The callback ran after each step of *new slabs*. An abort frees scattered slots and no slab, so the next attempt
  used those slots and then another step: 21 aborts took 480 MiB. The callback now runs *before* a slab is taken, once a step has been *allocated*,
  and the allocation then uses the freed slots. An abort waits for its chunk, and all allocators wait for the callback, or they would take a step meanwhile.
- **No checkpoint completed,** so the log reached 5 GB.

| Option for the second | Result |
|---|---|
| Refuse every put while the store is above its quota | Rejected on paper. It stops running jobs, and covers neither learners nor levels below 7. Fragmentation can halve the quota of a store that is merely full |
| Write one part for each shortage | Frees nothing: each part of `Tree.Split` retains the whole tree |
| Never abort a checkpoint | A full store would stall whenever a checkpoint overlaps a backup |
| **After an abort, retry without pacing, and let a shortage write the remainder within the allocation** | Chosen. It is local, and needs no replicated rule. The allocator writes by itself, because it may be the background worker |

| Scattered overwrites, 500 in each commit | Checkpoints written, aborted | Mapped at the end | Slowest commit |
|---|---|---|---|
| One member, 1 GiB, 480,000 keys, 60 s | 5, 5 | 941 MiB | not measured |
| One member, 3 GiB, 1,750,000 keys, 90 s | 2, 3 | 2,550 MiB | 7.6 s |
| Three members, 1 GiB, 400,000 keys, 45 s | 11, 11 | 881 to 926 MiB | 1.7 s |

Three members of 1 GiB with 480,000 keys had 925 to 973 MiB mapped once they had opened the store, about 430 MiB of it for the heap. One then exited with the governor's
message within 100 commits, before and after this change. Under an rlimit, the heap now has its lowest limit until the store is open: they mapped 889 to 913 MiB,
and served 1,122 commits in 30 s. That only moves the boundary. The cost in replay time was not measured.

A voter above its quota still cannot receive a checkpoint, since it keeps its own tree until the new one is verified. It exits, and its message says to start it empty.

## Fragmentation

Blocks never move. A member reports as *stranded* the free slots that even a second copy of each class would leave free, and its quota falls by half of them.
Charging all free slots was rejected: deleting every other key would then free no quota. Compaction needs a rebuild of the tree under its readers, and was not tried.
After 19 of 20 keys of 1,024 B were deleted, the quota fell from 904 to 568 MiB during a refill with values of 2,049 B.

An emptied store kept its low quota for 120 s, until the runtime's periodic collection. A member whose quota is lowered now collects every few seconds,
and the quota returned from 128 to 496 MiB after 16 s.

The report can come late. In one run the deleted nodes were still retained during the refill, probably by a checkpoint. The store filled its whole quota of 709 MiB, which then fell to 389 MiB.
The members stayed at 2.7 of 3 GiB. In that state a member may abort its exports under heavy overwrites, or exit while it receives a checkpoint. A restart ends it.

## Results

| Run, with a limit of 3 GiB | Result |
|---|---|
| The problem's load | Refused at about 700,000 keys |
| One member under `RLIMIT_DATA`, filled and emptied with six shapes, appends, TTLs and leases in turn | At most 2,890 MiB mapped and 2,124 MiB resident |
| Three full members with `--memory-limit`, keys of 1,024 B: scattered overwrites, a new pin each second, continuous backups, a catch-up, deletion and refill | No commit failed but for the quota. At most 2,425 MiB resident. 18 checkpoints, 14 backups and 3 transfers were aborted, and each kind also completed |
| The directories that 0.8.0 had left, under the same rlimit | Opened with 2,532 MiB mapped. Read, deleted and refilled |

No run used a cgroup limit. The library `automemlimit` reads it, and resident memory under `--memory-limit` stood in for it.

## Failures and wrong guesses

- **The heap's reserve of 3/8 was too small below 2 GiB.** At 1 GiB a member reached 992 MiB, and at 512 MiB it died. It is now 5/8 there, and 1 GiB is the stated minimum.
  The deduplication table and the queues do not shrink with the limit.
- **History retained 420 MiB that nothing counted.** Each generation kept a list of retired nodes, sized for scattered writes. Trimming it lowered the heap from 843 to 378 MiB in a load of tiny keys.
- **A replay's batches of 128 MiB took the memory that the tree needed later.** They now follow the Go runtime's limit.
- **The repaired store of 0.8.0 died during its refill.** A checkpoint retained the deleted tree, the slabs grew, and the Go heap then could not. Under a limit that the kernel enforces,
  the last export is now aborted at the budget, and under an rlimit the heap yields to the mapped slabs, not to the occupied ones.
- **A steady load strands 3% of the nodes' budget,** which made the quota of a full store fall. The first steps are now free.

## What fits in release 0.9.0

The quota leaves a quarter of the memory for tree nodes spare, and at least 1 GiB or half of it. A checkpoint, a transfer or a backup needs that
for the entries that commits replace before it has reached them.

An entry counts with its estimated memory, which gives no credit for the prefixes that keys share:

| Key | Value | Counts as | Keys and values, as a part of a limit of 3 GiB | Of 64 GiB |
|---|---|---|---|---|
| 12 B | empty | 31 B | 11% | 26% |
| 1,024 B | empty | 2,467 B | 11% | 28% |
| 40 B | 110 B | 205 B | 20% | 50% |
| 16 B | 1,000 B | 1,268 B | 22% | 54% |
| 16 B | 2,049 B | 2,428 B | 23% | 57% |
| 16 B | 16 MiB | 16.8 MiB | 26% | 64% |

The column for 3 GiB is measured under `RLIMIT_DATA`, and the last is calculated.

In a full store of more than a few GiB, an export is aborted once the writes during it exceed about one for every five small entries. Fragmentation lowers the quota by up to three quarters of the unusable memory.
