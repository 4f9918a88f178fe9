# The member's commit path and its tail

## Problem

At 40,000 commits/s, handoff p99 was 550 ms with 50M keys and 70 to 340 ms with 3M. The leader allocated 420 MB/s, and three members used
8 cores before serving many reads.

## Method

    rootcast-bench run --workload jobs --scale dense --keys 3000000 --read-rate 100000 --warmup 3s --duration 10s

Latencies come from an otherwise idle virtual machine with 32 cores, where each member has 8 Ps and all share one disk. A temporary
patch timed each stage in the leader, and switched single changes off. **Unless a range is given, a figure is a single run**, and p99 of
equal runs ranged from 18 to 28 ms. Allocation comes from heap profiles on a busy machine.

## Where the time went

| Stage in the leader, p50 / p99 in ms | Before, without checkpoints | After |
|---|---|---|
| Waiting to be proposed | 0.68 to 0.88 / 2.3 to 3.9 | 0.43 / 1.0 |
| Proposed to committed | 1.2 to 1.6 / 3.4 to 5.6 | 0.76 / 1.5 |
| Of that, the log sync | 0.49 to 0.64 / 1.9 to 3.0 | 0.32 / 0.7 |
| Committed to applied | 0.93 to 1.2 / 6 to 59 | 0.57 / 2.6 |
| Handoff | 5.7 / 71, with 42 s of steal | 2.9 / 18 |

The tail was the apply backlog during garbage collection, which [the tree's move off the heap](off-heap-tree.md) removed. "After" includes that.

Wrong guess: that `GOGC=off` would show the latency without collections. It made apply five times slower and p50 18 ms, because every
allocation touched a fresh page. On this machine a small heap that is reused beats a large one, so the headroom is now 96 MiB, not up to 2 GiB.

## Each change by itself

| Change | Gain |
|---|---|
| A batch is copied into pooled buffers, and allocated once, by Raft's own clone | Five allocations of each batch became one: 1,130 MB in 8 s became 140 MB |
| Keys alias their log entry; deduplication chains are prefetched together | 1.0M fewer objects in 8 s, of 5.6M. The lookup fell from 0.39 to 0.15 s of CPU time in 12 s |
| The editor's arena and the fingerprint log reuse their storage | 19 to 39 MB/s and 11 MB/s less allocation |
| A worker runs the loop's batch with its completion | A sync's round trip from the loop exceeds the sync by 0.11 ms, not 0.2. Committed to applied fell from 0.69 to 0.61 ms, and handoff p50 from 3.2 to 3.0 |
| Commits are answered before their tree is built | Commit p50 fell from 3.3 to 2.8 ms, and handoff p50 from 3.3 to 3.0 |
| The leader polls its inbox after a sync; repeated acknowledgments are dropped | 0.03 to 0.05 ms in each of two stages. **No gain in CPU time**: 8.0 cores with and without, for 1,780 entries/s against 1,650 |
| The caller of a fork claims tasks, in place of waiting for one goroutine for each | None on an idle machine: builds take 0.31 and 0.32 ms. Kept because a late thread no longer delays a build |
| Committed entries are applied before the member's own sync | Not measurable on one shared disk. In simulation, a stalled disk delays no commit; before, it stopped them all on a leader until the handover |

The leader now allocates about 80 MB/s (calculated from a profile of 100 MB/s, before the arena's reuse). The live heap is about 170 MB.

### Applying before the sync

Raft's library releases only durable entries, so `unappliedLog` keeps the others. Two things went wrong:

- The first version discarded a state that was ahead of the log after a disk error, which the fault test saw as commits applied
  twice. At 50M keys that would have been a reload with two trees in memory. Raft now restarts from the log's end, below the state.
- A simulated schedule then found an older race: a commit forwarded just after a checkpoint's installation was failed as unknown when that
  state was published. Only proposals from before the installation fail now.

A commit's body now aliases the connection's read buffer. A queue that was added later kept it without a copy, and corrupted queued commits until that was fixed.

## Pacing and the size of a build's tasks

Wrong guess: that fewer wakeups for each entry would halve the members' CPU time. Group commit is self-clocked, so the faster pipeline made 1,800 entries/s
in place of 900, on the same 8 cores. These runs have a newer generator, which sends a job's start faster. Two runs where two are given.

| Least interval after a busy entry | Writes in a task | Entries/s | Member cores | Handoff p50, ms | Handoff p99, ms | With 2M reads/s: cores; p50; p99 |
|---|---|---|---|---|---|---|
| None | 16 | 1,250, 1,790 | 8.0, 8.1 | 3.9, 3.0 | 16, 12 | 9.2; 6.1; 21, with 16 s of steal |
| 1 ms | 16 | 930, 930 | 7.6, 7.2 | 3.3, 3.2 | 14, 18 | 9.3; 4.5; 15 |
| 2 ms | 16 | 480 | 6.6 | 4.2 | 17 | 8.8; 5.0; 14 |
| **1 ms** | **48** | 910 | 6.8 | 3.2 | 15 | |
| 1 ms | No fork below 400 | 900 | 6.7 | 3.4 | 15 | |
| 1 ms | 16, on at most 6 of 8 Ps | 920 | 7.6 | 3.3 | 18 | 9.3; 4.3; 15 |

An interval of 1 ms costs about 0.2 ms, and halves the syncs and the leader's writes of replies. It saves 0.6 cores, but none beside 2M reads/s. It applies only
after an entry of at least 4 batches and 8 KiB, so it never slows one sequential client. Keeping two Ps free for the loops gained nothing, and was not kept.
What is left is spread over hashing, socket calls and the requests of 16 brokers, and does not halve.

## Checkpoints and the log's sync

Three threads each sync 28 KB in a loop, for 2 s, beside two writers of 130 MB/s. Percentiles are weighted by time, in ms. Two runs where two are given.

| Log | Background | p50 | p99 |
|---|---|---|---|
| `fdatasync` | None | 0.26, 0.27 | 0.71, 0.48 |
| `O_DIRECT` | None | 0.23, 0.24 | 0.42, 0.43 |
| `fdatasync` | Four synced blocks of 256 KiB, then a pause (before) | 0.51, 0.46 | 1.9, 1.0 |
| `fdatasync` | **One synced block, then a pause** | 0.35, 0.33 | 1.1, 0.88 |
| `fdatasync` | `sync_file_range` for each block | 0.35, 0.30 | 0.83, 0.75 |
| `fdatasync` | The same, and evicting the pages | 0.29 | 0.74 |
| `fdatasync` | `O_DIRECT` blocks of 64 KiB; 256 KiB; 1 MiB | 0.44; 0.35; 0.30 | 0.97; 0.83; 1.8 |
| `fdatasync` | Unlinking files of 38 MiB | 0.28 | 8.9 |
| `fdatasync` | **Truncating them by 8 MiB**; by 1 MiB | 0.48; 0.40 | 2.5; 1.3 |

Even pacing is most of the gain. Direct I/O and `sync_file_range` add a tenth, need their own code beside the simulated file system, and
the latter lets unflushed data build up in the device, so neither was built. Checkpoints now evict their pages, which makes a restart read
the disk. Surplus log segments are truncated like checkpoint files. The next segment is filled with zeros at twice the log's rate, not at once.

In the workload, the leader's sync has a p99 of 0.9 to 1.2 ms with checkpoints and 0.7 without, and handoff p99 is 20 and 28 ms against 18. With the
old pacing it was 0.9 and 30 ms, so that change is within the noise there.

## Restart

    GOGC=50 go test ./internal/member -run '^$' -bench Restart -benchtime 1x -cpu 8 \
        -restart-keys 50000000 -restart-log-bytes 4500000000 -restart-directory DIRECTORY

That is the longest log that the checkpoint policy is calculated to allow, of uniformly random writes, with the files evicted from the guest's page cache. On a machine at load 20,
with 8 Ps, a new process took 48 s: 3 s to verify the log, 19 s for the checkpoint and 26 s for the replay, in 240 s of CPU time. At load 41 the checkpoint
alone took 29 s, and that run was cut off. The checkpoint is bound by its one reading goroutine, mostly in system calls.

## What remained

[dense-tail.md](dense-tail.md) continues from here, and refutes the guesses about collections and send windows.

- **The tail is the start of a large job**, 4,000 commits of five keys at once. Executing them takes 7 ms and building their tree 12 ms
  (`go test ./internal/state/statemachine -run '^$' -bench Jobs -cpu 8`). Smaller sort and leaf tasks gained under a tenth, within the noise.
- With the older generator most of that tail preceded the broker: commit p99 was 7.3 ms at the leader's shard and 36 ms at the generator. With the newer one it is
  15 to 27 ms and 41 to 74 ms. A handoff that arrives behind such a start waits for one or two batches of 10 to 15 ms.
- Not built: executing one batch while the previous one's tree is built. Execution is a sixth of a steady batch but a third of such a start, so this
  is the next step. Each prefix deletion would wait for the build.
- With 50M keys and 2M reads/s, before pacing, handoff p50 was 7.6 ms and p99 46 ms over 24 s, on 9.1 member cores and 11.4 GiB. Builds of 100 keys stalled for up
  to 23 ms in the first seconds, probably on page faults, so slabs are now mapped further ahead. That change was not measured by itself.
- On the final code, with 50M keys and 2M reads/s, p99 was 88, 39 and 58 ms at 2, 18 and 36 s of steal, so steal does not explain it. The worst run had no
  checkpoint, and its generator was on time. That tail was not traced.
- One run of 60 s on another virtual machine, with steal not recorded, had a p99 of 86 ms. The running p99 peaked at 120 ms after 16 s, while the members still wrote
  checkpoints of the bulk load. A member collected every 1.5 s and marked for 15 to 30 ms, against 4 ms during the bulk load, and the generator marked for
  47 and 66 ms. So collections still cover over 1% of the time. A larger headroom is the next thing to try.
- Tried against the wait behind a job's start: [send windows](send-windows.md) in every broker, of at least 32 commits and with 2 ms of allowed queuing. In two
  alternating pairs on a busy machine, p99 rose from 33 and 45 ms to 61 and 102 ms. It was not timed on an idle one, and not kept.
