# Checkpoints of a large store under scattered writes

## Problem

A checkpoint had one file for each subtree, and kept the files of unchanged subtrees ([storage-engine.md](storage-engine.md)). Scattered writes change every subtree, so:

- **Each checkpoint rewrote the whole store.** It started when the log reached a quarter of the data, which is four bytes of checkpoint for each byte of log.
- **That long log made restarts slow,** and a shorter one would have written even more. One goroutine read the checkpoint, at about 0.6 GB/s.
- **It retained its whole snapshot until it ended,** because each part of `Tree.Split` had the handle of the whole tree. The nodes reached 1.8 times the tree.

## Options for the bytes

Only the last was built.

| Option | Verdict |
|---|---|
| Start at half the data instead of a quarter | Halves the bytes, and doubles the replay |
| Compress the leaves | Gains nothing on incompressible values |
| Write only the changed leaves | One write of 150 B changes a leaf of about 1.4 kB, and 3M writes touch a seventh of the leaves of 200M keys |
| One base, and global files of changes from `tree.Diff` | Retains the previous checkpoint's tree, and still has a rare full rewrite, during which the log is long |
| Copy each part from the newest tree, and follow with the writes since | Retains nothing, but needs a continuous diff, and changes backups and transfers |
| **Key ranges, each with a base run and runs of changes** | Chosen. No checkpoint rewrites more than a few ranges, so the log stays near 1 GiB |

The changes are found without the old tree. A put has a version above the previous checkpoint's, and lies below nodes of a later generation, so the scan skips
every older subtree. Only deletions leave no trace. Each lineage logs them, in at most 1/64 of the data size. After an overflow, a range with the same
size and no newer entry is still known to be unchanged, and the others are rewritten.

Each range becomes due at a pseudorandom 0.5 to 1.25 times its base. With one threshold, uniform writes would make all ranges due in the same checkpoint.
The price is disk space: about 1.5 times the data, where it was 1 time plus another during each checkpoint.

A load merges the runs of a range straight into the builder, so it hashes each entry once and leaves no garbage. Applying each run through an `Editor` would have
rewritten every leaf once for each run. Ranges are independent, so they load on all cores.

Below level 7 a checkpoint is one file of nodes, which release 0.8.0 reads. That lasts only for a rolling upgrade, so `Tree.Split` was deleted.

## Memory

A `tree.Sweep` reads a tree once in key order, and sets a bit for each block that it has passed. Once only sweeps retain a generation, the reclaimer frees the
retired nodes whose bits are set. Comparing keys was rejected: a list of retired nodes has no keys, and a chunk has none at all.
If the writes during an export are λ times the number of leaves, the extra memory peaks at the maximum of (1 − t)(1 − e^(−λt)) trees, where it was 1 − e^(−λ):
0.11 against 0.39 for λ = 0.5, and 0.30 against 0.86 for λ = 2 (calculated). Transfers and backups use it too.

## Pace

A checkpoint does not pause while it has written less than four times the log's growth since its start, and then syncs every 1 MiB instead of 256 KiB.
That replaces the rule that ended the pauses at three times the threshold.

## Results

One member on a shared virtual machine, with fsync and TLS. Keys have 21 B and values 130 B, and 160,000 commits a second each put one uniformly random key, beside 100 handoffs a second.
The member is then killed and restarted. *Before* is the parent of "checkpoint: store changes as runs, and receive without a second tree". The runs alternated, except the first pair.

| Keys, time, cores | Version | Checkpoint MiB written | Lowest rate in a checkpoint | Handoff p99 of the median second, outside and in a checkpoint | Peak of the nodes, MiB | Peak log, MiB | Restart |
|---|---|---|---|---|---|---|---|
| 10M, 60 s, 16 | Before | 2,247 | 157,300/s | 11, 5 ms | 10,182 | 1,443 | 10.7 s |
| | Runs | 1,128 | 158,900/s | 23, 21 ms | 8,385 | 849 | 6.9 s |
| 5M, 40 s, 8 | Before | 2,338 | 158,300/s | 4, 8 ms | 7,949 | 731 | 6.4 s |
| | Runs | 991 | 151,700/s | 68, 89 ms | 7,371 | 467 | 6.4 s |
| | Before | 1,709 | 158,400/s | 19, 27 ms | 7,622 | 756 | 6.5 s |
| | Runs | 1,025 | 159,500/s | 20, 34 ms | 7,322 | 443 | 4.5 s |

- Other programs shared the disk and the host, so only the latencies within one row compare. The earlier version's fall to 108,000 commits a second did not occur with one member.
- The history window holds most of the nodes: about 8,200 MiB outside checkpoints in the first pair, for a tree of 1,650 MiB. A checkpoint added 1.2 trees to that before, and adds at most 0.1 now.
- These runs are too short for a range to be rewritten. `TestScatteredWritesCostLittleMoreThanTheirSize` bounds the steady state at 2.5 times the changes.
- About half of what is now written is the head, whose deduplication records each checkpoint repeats. Storing their sealed segments as files of their own is the next step.
- A small store loads more slowly than before: 2.3 s against 1.5 s for 5M keys, with three goroutines. The least data for each was then halved. `BenchmarkMergeRuns` takes 0.93 µs for each key
  on one core, with changes of half the base. A third of that is SHA-256.

### 200M keys

One run of the same load for 150 s, with one member on an otherwise idle virtual machine of 32 cores and 128 GiB. The earlier version was not run at this size.

| Figure | Result |
|---|---|
| Rate in the 58 s of checkpoints | 159,300/s; 129,900/s in the worst second. The slowest commit took 539 ms, for an unknown reason |
| Handoff p99 of the median second, outside and in a checkpoint | 16.8, 20.9 ms |
| Nodes | 32.1 GiB after the load. With 10 s of history, 41 to 42 GiB both in and outside checkpoints: at most 1.31 trees. 44.9 GiB resident |
| Checkpoint bytes | 3.9 GiB, or 0.9 for each byte of log. No range was due yet: the steady state is about 1.7, against 4 before (both calculated) |
| Restart | 30.5 s: 1.7 to verify the log, 15.0 to load 29.2 GiB, and 13.8 to replay 1.3 GiB. The host may have cached the files. Changes of half the base would add about 5 s (calculated) |

## Disk space in release 0.9.0

| Use | Size |
|---|---|
| Current checkpoint | The data, and up to 1.25 times as much in changes: about 1.5 times the data under scattered writes |
| Checkpoint being written | The changes, and the ranges that are rewritten: at most about the data |
| Log after the checkpoint | A checkpoint starts at the largest of 64 MiB, half the data plus the last checkpoint's other state up to 1 GiB, and a quarter of the ranges to rewrite. Staggering between members adds up to half of that, and the log grows while the checkpoint is written |
| Log before the checkpoint, for lagging members | Back to the previous checkpoint, but only as far as makes the whole log 2 GiB. What a peer lacks also stays while it is smaller than the checkpoint, and under 2 GiB if the peer is down |
| Padding | The sizes of the log omit up to 256 MiB of it on each side of the checkpoint |
| Dropped segments, kept for reuse | Up to 2 GiB |

The keys are divided into *ranges* of up to 64 MiB or 1/128 of the data, whichever is more. A range's first run, the *base*, has all its entries.
Each later checkpoint that finds the range changed adds a run with the changes, and lists the existing files again. Files that it no longer lists are deleted after the manifest is durable.
It writes a new base instead once the changes reach 0.5 to 1.25 times the old one, the data has halved or outgrown two ranges, or more was deleted than the member could record.
A restart merges the runs of several ranges at once, and compares the root hash with the header's.
