# One thread for the commit path

## Problem

A handoff took 3 ms where a C program that only forwards and syncs along the same path takes 1.1 ms, and three members used 4.5 cores for 10,000 commits/s.
Each entry woke a log writer, an executor, a builder and several frontends on the leader, and Go's scheduler woke a second thread for most of them.

## Method

`rootcast-bench run --workload jobs --scale local --keys 200000 --read-rate 0 --warmup 2s --duration 4s`, on an otherwise idle virtual machine with 32 cores, where each member has 8 Ps
and all share one disk. A temporary patch switched each change off, and stamped each handoff's stages. A cell lists all of its runs. "Dense" is
`--scale dense --keys 2000000 --commit-rate 160000 --read-rate 100000 --warmup 3s --duration 6s`.

## Design

- **Inline tasks.** The loop's goroutine runs a worker's task between two batches, without the loop's lock. To its callers it is still a worker, so the simulation did not change.
  A size cannot predict a task's cost: a small entry can end a million keys, and ext4 can make `io_submit` wait for its journal. So a watchdog continues the loop after 4 to 8 ms.
- **Direct writes.** A frame of up to 256 KiB is one asynchronous write with `O_DIRECT`, `O_DSYNC` and `RWF_NOWAIT`. Anything else, a refusal included, takes the earlier path on the worker, with the same bytes.
  Linux's native interface was chosen over io_uring, which container runtimes and hardened kernels often disable. The log is no longer in the page cache, so a lagging follower's entries come from the disk.
- **Sockets.** The frontends keep their own loops. Two designs that moved their work to the Raft thread lost, below.
- **Batching.** Only the leader's write in progress holds proposals. Pacing and the polled inbox are deleted.

## First comparison

Here the brokers' commit links were on the Raft loop ("member: serve the commit links on the Raft loop"). The floor was 1.10 ms blocking and 0.63 ms polling, and one sync took 0.19 ms.

| | Handoff p50, ms | p99, ms | Members' cores | Mean log write, ms |
|---|---|---|---|---|
| Before | 3.44, 2.91 | 10.4, 6.1 | 4.7, 4.4 | 0.61, 0.50 |
| All changes | 2.78, 2.70 | 6.8, 6.1 | 3.4, 3.2 | 0.41, 0.41 |
| Without polling | 2.99, 2.96 | 7.0, 7.4 | 3.3, 3.3 | 0.44, 0.43 |
| Parking in Go's poller | 3.47 | 7.5 | 3.6 | 0.50 |
| Without direct writes | 3.57, 3.02 | 7.2, 6.6 | 3.6, 3.4 | 0.78, 0.70 |
| Without inline applies | 3.17, 2.90 | 6.4, 5.9 | 4.3, 4.2 | 0.43, 0.38 |
| Inline up to 32 KiB, not 8 | 2.98 | 6.8 | 3.3 | 0.43 |
| Without pacing | 2.77 | 6.4 | 3.3 | 0.40 |
| Proposing during the leader's write | 3.10, 3.07 | 7.3, 6.8 | 3.8, 3.8 | 0.43, 0.41 |
| The read links on the Raft loop too | 3.74, 2.94 | 8.3, 7.3 | 2.7, 2.8 | 0.61, 0.41 |

- Beside 28 spinning processes, p50 / p99 was 12.1 / 33 ms before, 11.1 / 26 ms with all changes, and 15.9 / 35 ms without direct writes.
- At dense, p50 was 14.7 ms with pacing and 12.6 ms without, on the same cores. At 40,000 commits/s it was 3.5 and 3.4 ms, on 9.1 and 9.4 cores.
- **`saturate` fell** from 245,000 to 180,000 commits/s at `local`, and from 440,000 to 323,000 at `dense`.
- With the read links on the loop, 1M reads/s raised p50 from 3.4 to 7.7 ms.

Wrong guess: that one thread for everything is fastest. A write to a socket that wakes a broker costs about 35 µs on this machine, so the thread was nearly full at 10,000 commits/s, and hardly ever polled.

## Overlapping writes

Threads that write 4 KiB with `O_DIRECT` and `O_DSYNC` to three files of one disk, as three members do:

| Writes in flight for each file | 1 | 2 | 4 |
|---|---|---|---|
| Median write, ms | 0.26 | 0.36 | 0.48 |
| The same, on a faster machine | 0.084 | 0.116 | 0.167 |

By calculation, a second write in flight shortens the mean wait for a write from 0.13 to 0.09 ms, and lengthens the write by 0.10 ms. It would also need a new log format: replay tells a torn write from corruption,
and the witness a crash from a rollback, by there being at most one unsynced frame. Overlapping only the network with the write, by proposing at once, lost as well (above). So it was not built.
A disk of its own for each member may give another result.

## The tail

Means of the stages in ms, and the share of handoffs that met a collection in any member, or 5 ms with 2.5 times the median of proposed bytes.

| | Total | To the log | Replication | Execution | Reply | Read | Collection | Burst |
|---|---|---|---|---|---|---|---|---|
| Median fifth | 2.8 | 0.88 | 0.74 | 0.13 | 0.44 | 0.61 | 0% | 4% |
| Slowest 1% | 8.3 | 2.3 | 1.9 | 0.9 | 1.5 | 1.7 | 61% | 84% |
| Dense, median fifth | 13.0 | 2.9 | 2.6 | 1.8 | 2.2 | 3.6 | 11% | 7% |
| Dense, slowest 1% | 84 | 14 | 23 | 9.7 | 3.7 | 33 | 50% | 83% |
| The same with `GOGC=400` | 45 | 12 | 12 | 5.3 | 4.3 | 12 | 62% | 67% |

A member allocates about 2 kB for each commit, so at dense it collects about every 0.4 s. `GOGC=400` hardly changed the time in collections, which tree nodes also start, but p99 fell from 64 to 36 ms.
The guess was that no goroutine has to assist a collection whose goal is far away. A member now starts its collections itself, at least a second apart, and keeps the runtime's goal four times as far.

## Second comparison

The commit links are back on the frontends. The floor was 0.89 ms blocking. **This session had no run of the earlier code**, because the wrong commit was chosen as its baseline, so its figures compare only with each other.

| | Handoff p50, ms | p99, ms | Members' cores |
|---|---|---|---|
| The executing thread runs an idle frontend's batch for up to 16 replies ("member: apply small entries and send their replies on the Raft thread") | 3.07, 3.13, 2.67, 2.67, 2.51, 2.54 | 9.0, 6.7, 5.4, 5.6, 5.3, 5.5 | 3.4 to 3.9 |
| That, without polling, beside the last two | 2.72 | 5.9 | 3.3 |
| **Frontends send all replies**, beside the first two and the last two | 2.53, 2.38 | 5.3, 5.1 | 3.7, 3.5 |
| Dense | **260**, 9.5, 9.9, 10.6, 8.2, 8.5 | **1,376**, 30, 32, 32, 29, 27 | 12.2 to 13.1 |
| Dense, builds on at most 5 of 8 Ps | 9.7, 8.7 | 30, 26 | 13.2, 13.1 |
| Dense with `GOGC=50`, which brings back the assists | 9.7 | 32 | 13.2 |

- Sending replies from the Raft thread gained 0.04 ms on a machine with cheap wakeups, and loses here. It was removed.
- The collapse was that machine's first dense run, and sustained only 126,000 commits/s. The first dense run of the first comparison, with the earlier code, had 90 / 680 ms.
  Page faults on memory that the virtual machine had never used would explain both. Neither was traced.
- The guess about assists was not confirmed. Handoffs of the slowest 1% that met a collection fell from 50% to 27%, and 85% met a burst. The followers' stalls of 64 to 128 ms were not isolated.
- `saturate` made 187,000 to 224,000 commits/s at `local`, and 219,000, 283,000, 421,000 and 399,000 at `dense`, the first two in the machine's first minute.
- A loop that keeps its P takes it from the builds. With 4 Ps a member, `saturate` at `dense` fell from 446,000 to 288,000 commits/s, in one pair. So a loop parks while its workers are busy for half of the time.
  Three pairs on a busier machine then had 253,000, 283,000 and 284,000 before all changes, and 222,000, 278,000 and 276,000 after. With 8 Ps, one run without that rule made 400,000, so there it shows no gain.

## Costs elsewhere

Alternating runs on a busy machine, with replies still sent from the Raft thread. Pairs are p50 / p99 in ms.

| | Before | After |
|---|---|---|
| 10,000 commits/s on 16 cores; floor 0.81 ms | 1.22 / 3.9, 1.18 / 3.9, 1.28 / 4.0 | 0.98 / **12.6**, 0.92 / **4.8**, 1.48 / **35** |
| `dense` at 80,000 commits/s on 16 cores | 4.1 / 28, 3.9 / 23, 3.6 / 21 | 3.9 / 23, 4.0 / 32, 3.5 / 20 |
| `failover` at `small` on 2 cores: recovery, ms | 77, 68 | **183, 124** |
| `noisy` at `small`: `values`; `batches`; `scans`; `storm` | 5.8 / 16; 1.5 / 124; 1.5 / 4; 1.4 / 8 | 5.2 / 12; 1.4 / 88; 1.6 / 10; 1.3 / 10 |
| `degraded` at `small`, 3 s each: the leader's delay; CPU; bandwidth | 1.8 / 42; 5.4 / 34; 224 / 350 | 4.8 / 47; 3.1 / 35; 119 / 295 |

- The higher p99 appeared only where other processes shared the cores, and not on the idle machine. A poll that yields its core for a time slice is the suspect.
- The slower recovery is probably the kernel's teardown of the asynchronous I/O context, for which a killed process waits before its sockets close. It was not traced.
- A member's RSS rose by up to 12%.

## Roofline

The goals of 1.3 times the floor and of 5 / 15 ms at dense are missed. Of a median handoff's 2.8 ms, the read, the reply and the way to the leader take 1.5 ms, more than the whole goal, and are mostly outside the commit path.
The members' 1.3 ms compare with about 0.45 ms for one contended write and two wakeups. At dense, building the tree costs each member 6.5 µs a commit, a third of it in SHA-256, and a follower publishes 3.4 ms after the commit.

## The causes of the costs

"Before" is the nodes of `f9caa01` on 32 cores, and of about that commit on 16. The host of the 32 cores was somewhat short of CPU.

| `saturate` at `local` for 3 s, thousands of commits/s | 32 cores | 16 cores |
|---|---|---|
| Before | 216, 224 | 171, 212 |
| After | 185, 148, 207 | 157, 207 |
| With pacing again | 180, 193 | 154, 193 |
| Without the brokers' commit window | 199, 211 | 177, 225 |
| Without packed entries | 212 | |

- **Throughput.** The commit window explains most of the loss, and pacing none. The history and the heap tuning were not varied. System calls are 25% of a member's CPU time and 44% of the generator's.
- **The tail on shared cores** did not recur. On 16 cores, p50 / p99 was 1.08 / 4.9, 1.18 / 11.4 and 1.37 / 6.6 ms before, and 0.86 / 4.2, 0.86 / 3.0 and 1.07 / 4.6 ms after.
  On 32 cores beside 20 spinning processes, p99 was 12.1 and 11.8 ms before, and 11.4 and 14.0 ms after.
- **Failover.** A killed process keeps its descriptors open until the kernel has torn down its asynchronous I/O context. In a C program that took 60 to 104 ms, against 0.1 ms without a context or with io_uring.
  It delays only the detection of a process's death, and is still there. Direct writes on the disk worker ("storage: write small frames directly on the disk worker") avoid it, but on 16 cores they raised p50 by 0.02 to 0.37 ms and p99 to 8.4, 13.2 and 9.3 ms.
  A blocking write on the Raft thread raised p50 by 0.55 to 1.2 ms. io_uring was not tried: its teardown does not wait, so a late write would have to be kept from a restarted member's log.
- **The collapse at dense** recurred, at 100,000 commits/s, and again in a new virtual machine's first run. All three collapses were first runs, one with the earlier code. Of the median 388 ms, 272 were before the log. Page faults remain a guess.
