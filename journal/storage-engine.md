# Storage engine: plain files or Pebble

**Choice: plain files.** The log is a chain of fixed-size, recycled segments, and a checkpoint is a list of sequential files
([formats](../docs/formats.md)). Files had a lower median append latency at a third of the CPU, wrote about as many bytes,
and survive a full disk. The last section covers incremental checkpoints and the restart time at 50M keys.

## Problem

A member serves everything from memory. Its disk only has to take one sync for each batch of commits, and to give the
state back after a restart. The starting design used two Pebble instances: the log in one, and the entries in key order,
without a WAL, in the other. That pays for lookups by key, which nothing uses. It might still win, because an LSM tree
rewrites only what changed.

## Method

Both engines and the harness are in commit `db0e9af8e06b90f8cca2ac471968e7b25a556d10`:

    go run ./internal/member/storage/comparison -engine files     # or pebble; -h lists the other flags

- Open loop with group commit: 80 writes every millisecond to uniformly random keys, each a 40-byte key and 150 random
  bytes (15 MB/s). Latency runs from a write's scheduled time, so a stall counts for every write behind it.
- Files: a checkpoint starts when the log reaches 25% of its size, paced at 100 MB/s. Its records are generated, so the
  cost of walking the tree is not included.
- Pebble v2.1.7: memtables of 64 MiB (log) and 256 MiB (state), up to three compactions, no compression, and a flush and
  a log truncation every 160 MiB.
- A 32-core virtual machine, Linux 7.3, ext4 without a journal, mounted with `discard`. **The machine was shared** with
  builds and tests (load average 16 to 80). Tails are therefore noisy, and bytes written, which come from the device's
  counter, are upper bounds.

## Results

10M keys (1.9 GB), 60 s a run. Latencies are in milliseconds.

| Run | p50 / p99, no checkpoint | p50 / p99, checkpoint or compaction | Bytes written per user byte | Cores | Cold load |
|---|---|---|---|---|---|
| Files 1 | 0.41 / 6.3 | 0.31 / 1.5 | 4.6 | 0.38 | 5.4 s |
| Files 2 | 0.46 / 7.4 | 0.76 / 7.3 | 5.1 | 0.41 | 8.4 s |
| Files 3 | 0.34 / 4.3 | 0.40 / 4.9 | 5.9 | 0.40 | 6.9 s |
| Pebble 1 (load average above 200) | 0.83 / 51.8 | 0.80 / 11.4 | 6.7 | 1.32 | 8.2 s |
| Pebble 2 | 0.61 / 3.3 | 0.50 / 2.2 | 4.4 | 1.45 | 7.6 s |
| Pebble 3 | 1.34 / 9.0 | 1.09 / 9.7 | 4.9 | 1.34 | 7.9 s |

The engines alternated, starting with files. That first run was killed when another program exhausted the machine's
memory, and Files 3 replaced it. Cold load reads the state and the log, without building the tree: 12.3M records for
files and 10.4M for Pebble, whose log is shorter.

**These runs do not separate the engines on p99, bytes written or load time.** They do on the median and on CPU. One
quieter pair (load average 4; 2M keys, 12 s, outside checkpoints) gave 0.33 / 1.6 ms for files and 0.72 / 2.7 ms for Pebble.
A minute holds only one checkpoint and a few flushes, so neither engine reached its steady state.

A full disk decides the rest (`-enospc`, which injects the error through `errorfs`):

| Engine | Result |
|---|---|
| Files | `Append` returns the error. Close and Open recover once space returns |
| Pebble | `pebble: fatal commit error: no space left on device`, and the process exits with status 1 |

Pebble also runs its own goroutines and timers, which a deterministic simulation cannot schedule.

## Each change by itself

**Zero-filled segments.** Syncing an overwrite allocates no blocks. With `PrepareSegment`, p50 / p99 went from
0.54 / 1.40 ms to 0.33 / 1.14 ms, and in a second pair from 0.72 / 2.6 ms to 0.33 / 1.6 ms. Bytes written rise from 1.5 to 2.7
per user byte, but only until dropped segments are there to be recycled.

**A wrong reading.** The process's own counter first reported 18 bytes written per user byte with zero-filled segments.
The device's counter said 2.7. The likely cause is that the process is charged for a whole large page-cache folio at each
overwrite. The harness now reads the device's counter.

**Step size of a checkpoint** (2M keys, checkpoints back to back, one run each, before the next fix):

| Bytes between syncs | p50 / p99 during a checkpoint | Cores |
|---|---|---|
| 64 KiB | 0.36 / 26 ms | 0.80 |
| **256 KiB** | 0.28 / 1.6 ms | 0.49 |
| 1 MiB | 0.36 / 1.3 ms | 0.49 |
| 8 MiB | 0.64 / 16 ms | 0.92 |

The first and last rows may include other programs' load. 256 KiB and 1 MiB tie here. The smaller step occupies a
200 MB/s disk for 1.3 ms, and the larger for 5 ms.

**Deleting the old checkpoint was the worst stall.** We expected checkpoint writes to cause the tail, but every step size
had a maximum of 35 ms or more. A separate probe timed log syncs while a 1.5 GB file was removed:

| Removal | Worst log sync |
|---|---|
| Unlink | 27 ms |
| Unlink after dropping its page cache | 23 ms |
| Truncate by 8 MiB and sync, repeatedly | 2.2 ms |

So the cost is in freeing and discarding blocks, not in the page cache. With stepwise truncation the harness's maximum
fell from 46 ms to 12 ms, and its p99.9 from 35 ms to 8.7 ms. Its p99 was worse in that one run: 4.4 ms against 1.6 ms.

## Correctness decisions

- **A sync counter alone is not a witness.** A rolled-back disk keeps syncing, so its counter can reach or pass the
  witness's. Each frame's checksum therefore covers the previous one, and the witness holds that digest. It must equal
  the last position or the one before. A witness that does not match is deleted: otherwise the newer disk could be put
  back, match, and forget what the member promised during recovery.
- **Torn write or corruption.** Each sync is one frame, so only the last frame can be torn. Any later header proves
  corruption. The search for one uses a salt that differs for each segment, so a value that imitates a header is ignored.
  A damaged last frame cannot be told from a torn one: the witness catches it, and after a reboot it counts as an old disk.
- **Fixed sizes and seals** make a truncated or missing last segment an error. With growing files, it looks like a
  shorter log.
- **Open rewrites and syncs the last frame.** After a process crash or a failed sync, that frame may exist only in the
  page cache. Without this step a later power loss removes an entry that the witness already covers.
- **The tests were tested.** Each of ten safeguards (syncs, the rewrite, the later-header checks, the skipped segment
  number, the witness position of an installation) was removed in turn, and the suite failed each time.

## Incremental checkpoints and restart time

With one file for each checkpoint, started when the log reached half the data, the estimate for a restart at 50M keys under
peak writes was 150 to 170 s, of which 107 s was replay. Each checkpoint also rewrote all 9 GB, however little had changed,
and kept its whole tree in memory for over two minutes.

| Option | Verdict |
|---|---|
| A base file plus sorted deltas from `tree.Diff` | Not built. It keeps the previous checkpoint's tree in memory (up to 3 GB), needs a merge on load, and under uniform writes a delta is as large as the log |
| One file for each subtree, named by its hash | Chosen. The tree already says what changed, so nothing old stays in memory and loading is unchanged. Scattered writes touch every part, so it needs a fast replay too |
| Faster replay | Built, below |

At 50M keys a checkpoint has 224 parts and 8.4 GB, for 8.7 GB of keys and values. A part is released as soon as it is written.
The price of keeping files is that damage to an old part is found only at the next restart.

### Replay

One member with 50M keys and a log of 6.3 GB: 12M commits of 1 to 4 uniformly random keys, which is five minutes of peak
writes. The directory was written through the storage and state machine packages by a program that is not kept. Each run
starts `rootcast member run` with the files evicted from the guest's page cache; the host may have cached them. Single runs,
on a machine that other tests were using.

| Version | Load average | Verify the log | Checkpoint | Replay | Total | CPU | Peak RSS |
|---|---|---|---|---|---|---|---|
| Batches of 128 MiB in place of 8 MiB, parallel sort | 36 to 39 | 5 s | 21 s | 52 s | 79 s | 587 s | 17.8 GB |
| Reused block buffer; reading, executing and hashing overlap (first attempt) | 225 to 151 | 7 s | 47 s | 78 s | 132 s | 500 s | 31.7 GB |
| The same, with `State` advancing | 99 to 71 | 4 s | 15 s | 43 s | 62 s | 584 s | 19.2 GB |

- The reused buffer accounts for the checkpoint column: the reading goroutine's CPU time fell from 17 to 10 s.
- **A mistake.** The first overlapped replay never published, so the machine's `State` kept the checkpoint's whole tree
  alive: 19 GB live against 11 GB.
- A prefix deletion used to flush the batch, which would have made a replay of job traffic run in batches of about a
  thousand writes. It is now recorded, and cancels buffered writes after the sort. Its gain was not measured.
- Executing commands is still serial, and takes about 70% of the replay's elapsed time; a quarter of that is cache misses in
  the deduplication index. Reading the checkpoint is serial too. Those are the next steps.

62 s is too slow, so the policy now keeps the log shorter than this test's. A checkpoint starts when the log reaches a quarter
of the changed parts, and is paced to end in about 64 s. With staggering the log then peaks at about 4.5 GB, for which the last
row scales to about 50 s; that figure is calculated, not measured. Under uniform writes the disk then takes up to four bytes of
checkpoint for each byte of log. Where little changes, a large store checkpoints after 1 GiB of log.
