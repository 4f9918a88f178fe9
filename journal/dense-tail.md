# The tail at `dense`

## Problem

With 50M keys, 40,000 commits/s and 2M reads/s on one machine, handoff p99 was 39 to 88 ms against a goal of 10. The suspects were garbage collection,
checkpoints and page faults, and none had been traced.

## Method

One store of 50M keys was kept and restarted for each build, and `rootcast-bench run --workload jobs --scale dense --reuse-keys --endpoints ...` drove it.
A temporary patch made every process log its stages to shared memory: each handoff, barrier round, sync and tree build, and each loop batch above 2 ms.
It also read switches from shared memory, so **one run alternated between variants every 0.8 s**, and they met the same noise. A variant had 10 to 30 s in all.
Other tests ran on the machine at times, so figures compare only within a run.

## Where the tail comes from

Handoff p99 in ms, by what else happened when the handoff started. A large round has at least 1,000 ranks, and such rounds cover 5% to 9% of the time.

| Run | Steal, cores | p50 | p99 | In a large round | In a member's collection | In none of these |
|---|---|---|---|---|---|---|
| 0.2.0 | 2.6 | 11.7 | 43 | 63 | 35 | 35 |
| 0.2.0, all variants below | 0.9 | 7.6 | 32 | 67 | 32 | 27 |
| With both kept changes, all variants | 1.0 | 4.0 | 15 | 39 | 16 | 12 |
| With the overlapped apply | 0.1 | 2.9 | 15 | 37 | | 9.7, collections included |

- **Most of it is waiting for a core.** The processes use 19 to 21 of 32 virtual cores, and switch context 200,000 to 300,000 times a second. In one second of scheduler events,
  runnable threads waited 11 s in all, while 10 cores were idle on average: the guest kernel often wakes a thread on a busy core. A member's thread then waited 3 to 4 ms at p99,
  and a handoff has about 16 wakeups. Slow syncs ended on the kernel's 4 ms tick, while 2 of 25,000 requests to the disk took over 2.5 ms.
- **The host decides the level.** The same load had a p50 of 2.9 ms in one run and 11.7 ms in another, and moved from 4.5 to 15 ms within a third. Steal explains only part of that.
- **Large rounds are the store's own share.** They are the only event in which p99 is far above the rest.
- **A growing member stalls.** In the first 10 s of load, all loops of a member stopped together for about 20 ms, a few times. `perf trace` showed the runtime's `mmap` waiting for
  the lock of the address space, which the populating of a huge page holds for 9 ms here.

Wrong guesses: collections were the first suspect, and a larger heap headroom the next thing to try. A member does mark for 20 to 30 ms every 1.5 s, but handoffs hardly notice, so the headroom
stayed. The size of the store was another: a build costs 6 to 7 µs a key, as in a small one.

## Designs

Handoff p50 / p99 in ms, beside those of the unchanged code in the same run.

| Design | With | Without | Kept |
|---|---|---|---|
| A send window in each leaf, as below | 6.0 / 19; large rounds 22 | 6.1 / 22; 51 | Yes |
| Execute entries while the previous tree is built (427b5e2) | 2.9 / 15, 4.1 / 15, 4.4 / 17, 6.0 / 19 | 3.0 / 13, 4.1 / 15, 4.7 / 15, 6.8 / 24 | Yes, for throughput |
| Members' loops block in `poll`, each with a thread and a P | 7.8 / 43 | 7.1 / 28 | No |
| The same, and workers block on an eventfd | 7.0 / 26 | 7.1 / 28 | No |
| An entry every 2 ms | 7.7 / 44 | 7.1 / 28 | No |
| Propose during the leader's own sync | 7.5 / 30 | 7.1 / 28 | No |
| No parallel build below 800 keys; at most 4 threads | 7.7 / 31; 7.5 / 24 | 7.1 / 28 | No |
| Scheduler slices of 0.1 ms for all processes | 13 / 64 | 11 / 45 | No |
| Three partitions of the cores among the processes | 8.9 / 30, 9.3 / 47, 8.7 / 28 | 8.0 / 30 | No |
| `SCHED_FIFO` for all, beside a load of 12 cores | 6.9 / 32 | 17 / 59 | No: it needs privileges, and was no better without that load |

The rows that were not kept were a few lines of the temporary patch each, and were not committed. None changed the CPU time by more than 4%.

Two attempts on the stall of a growing member failed, both on a busy machine. A pause between two huge pages changed nothing, because one page is the stall. Touching the pages
(3c70967) removed every `mmap` wait above 3 ms, of 27 and 44 before. But a goroutine in a page fault delays each stop of the world, which by calculation costs two thirds as much. It was reverted.

### The overlapped apply

A commit's reply no longer waits for the previous tree, but the reader of a handoff still waits for its own, so latency did not change. In `saturate`, with the leaf window off,
it made 273,000 commits/s, against 194,000 and 218,000 without. Three earlier runs, beside other tests, had 253,000 and 240,000 against 165,000.

The loop schedules both stages, so there is no lock, and the simulation interleaves them. The worker that executed a batch also builds it, which saves a wakeup. A command that reads the tree,
such as a condition, waits for the build.

### A window in each leaf

An earlier attempt on a busy machine had found no gain. Large rounds, as p90 / p99 in ms, in two runs:

| Least window | Allowed queuing | Run 1, steal 0.1 | Run 2, steal 1.0 |
|---|---|---|---|
| None | | 19 / 37 | 25 / 41 |
| 32 | 2 ms | 12 / 24 | 17 / 30 |
| 24, fixed | | 10 / 16 | |
| **24** | **0.5 ms** | | 10 / 14 |
| 16 | None | | 12 / 21 |

In run 1, the p99 of all handoffs was 14.7 ms without a window, and 10.9 and 10.6 ms with one.

The price is the large job's own start, which takes 15% to 70% longer. Handoffs are the main job, so the window is on.

The first version halved `saturate`, from 390,000 to 190,000 commits/s, because a closed loop looks like an endless burst. A larger allowance after 100 ms of queuing oscillated: the window grew until its queue was empty,
and then collapsed. Remembering the least latency for only 100 ms still cost up to a tenth, and a model with batched replies showed that oscillation keeps that minimum low. A leaf's window now also follows the rate of
the last intervals, queued commits included.

## Result

At c0f8e13, directly after the bulk load, p99 was 247, 32 and 31 ms in `jobs` (39 to 88 before), and 26, 42 and 17 ms in `zipf` (41 to 65 before). `saturate` made 343,000 commits/s with the window on.

The run with 247 ms is worse than any before, and was not traced. Its bulk load took 63 s in place of 40, its median commit was normal, and its generator was on time. A follower that was still behind would
fit that, as it does the first five-minute run [at full scale](scale.md). The new [pacing of catch-up](catch-up.md) is therefore the next thing to examine.
