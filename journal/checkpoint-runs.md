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
