# The collapse on a new machine, and the tail at 160,000 commits/s

## Problem

`jobs` at `dense` with 160,000 commits/s collapsed in the first runs on a new virtual machine, and 0.8.0 did not ([commit-path-figures.md](commit-path-figures.md)).

## Method

`rootcast-bench run --workload jobs --scale dense --keys 2000000 --commit-rate 160000 --read-rate 100000 --warmup 3s --duration 8s`, on new virtual machines with 32 EPYC cores.
A temporary patch logged each handoff, log write, execution, build, collection and page population to shared memory.
In a *cold* run, a second process held all pages that the guest had used before, so every page was a first use. That made the collapse repeatable.
Other runs are *warm*. Where variants are compared *within a run*, all processes switched between them every 1.5 s. Runs in which the host stole over 20% of a second are marked, or omitted and counted.

## The cause

One thread makes a huge page resident in 0.25 ms if the host has backed it, and in 8 to 9 ms if not: 230 MiB/s. The history's window grew by 550 MiB/s, and the Go heap grew with the log entries that it retains.

| Cold, one run each | Handoff p50 / p99, ms | Member's RSS, GiB |
|---|---|---|
| Before | 440 / 3,703 | 4.7 |
| Before, with more generator threads | 827 / 3,572 | 5.2 |
| Only pages touched early, without the lock of the address space | 375 / 2,523 | 5.5 |
| Only a window of 256 MiB | 10.3 / 44 | 2.3 |
| A window that grows at an eighth of the measured rate of population, and has no pointer for each commit | 28 / 317 | 2.8 |
| And pages touched without the lock | 10.9 / 79 | 2.8 |
| **And no least interval between collections** | 8.7 / 27 | 2.1 |

## The changes

- **The window grows at an eighth of the rate at which pages have recently become resident.** That is 30 MiB/s on a new machine, and 1 GiB/s otherwise, where it limits nothing. An earlier attempt had a fixed 128 MiB/s,
  which is over half of what a cold thread can do, and lacked the next three changes. The first 256 MiB and a sixteenth of the data are not paced, which is the whole window of 0.8.0. Pins are not paced.
  At 60,000 commits/s on partly cold memory, `get --at` succeeded at ages of 0.5, 1, 2, 4 and 8 s, and with 0.8.0 up to 1 s. Neither listing of the whole store expired in the 24 s until its cluster stopped.
- **Pages are touched, in what the runtime takes for a system call.** `MADV_POPULATE_WRITE` holds the lock of the address space, for which the Go heap's growth waits. A plain goroutine that touches them holds a P and delays
  each stop of the world. Cold, in the order linked, plain, plain, linked, linked, plain, p99 was **24, 36 and 29 ms** with `runtime.entersyscallblock`, and 43, 47 and 45 ms without it. So the link to the runtime stays.
- **The window has no pointer for each commit.** As it filled, the mark phase of a member with 45,000 objects had grown from 4 to 80 ms of CPU time. This change was not timed alone.
- **A collection no longer waits for a second to pass.** The garbage of that second was 700 MiB of first uses.
- **A log frame above 256 KiB is a direct write too.** With 512 KiB, the median write took 0.82, 0.86 and 0.74 ms in place of 1.06, 0.92 and 1.05, and 0.29 to 0.36 ms of CPU time in place of 0.44 to 0.54.
  Within an overloaded cold run, such writes took 6.7 and 6.4 ms in place of 12.6 and 9.8. Handoffs showed no gain.

With these changes, or all but the last, five cold runs had a p99 of 27, 24, 36, 29 and 37 ms. A sixth, with up to 21% of steal time and two more variants switched on, had 71. One cold run of 0.8.0 had 354 ms, with up to 27% of steal time.
The first second of a cold load, which the warm-up hides, still has 100 to 140 ms.

A smaller history for each write was rejected on paper. Keeping one tree a second halves it only for a working set that is rewritten every second, and an exact read would replay up to 160,000 commits.
Undo records are a seventh of the size, but cost 1.8 µs for each write, and about a second for the first read of an old version.

## Where the time goes

Means of the stages in ms. "To the leader" includes the broker's send window, and "Read" the wait for the reader's member to build the tree. The last columns are the shares of handoffs that overlapped a collection or a checkpoint's write on any member.

| | Total | Generator | To the leader | Its queue | Replication | Wait for the executor | Execution | Reply | Read | Entry, kB | Collection | Checkpoint |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 160,000 commits/s, warm: median fifth | 7.8 | 0.2 | 0.3 | 0.9 | 1.8 | 0.6 | 0.4 | 1.0 | 2.4 | 69 | 3% | 75% |
| Around p90 | 14.8 | 0.4 | 1.0 | 1.3 | 2.8 | 1.5 | 0.7 | 1.6 | 5.6 | 118 | 34% | 77% |
| Slowest 1% | 39 | 0.9 | 6.4 | 2.8 | 8.1 | 3.8 | 1.4 | 2.4 | 13.3 | 265 | 22% | 61% |
| `jobs`, 50M keys: median fifth | 5.1 | 0.2 | 0.2 | 0.9 | 1.3 | 0.2 | 0.1 | 0.8 | 1.3 | 21 | 5% | 91% |
| Slowest 1% | 27 | 0.6 | 6.1 | 1.6 | 10.1 | 1.2 | 0.5 | 1.9 | 4.6 | 109 | 17% | 100% |
| `zipf`, 50M keys: median fifth | 6.7 | 0.2 | 0.5 | 1.1 | 1.5 | 0.2 | 0.1 | 1.1 | 2.0 | 23 | 3% | 99% |
| Slowest 1% | 29 | 1.0 | 7.8 | 1.9 | 2.9 | 0.3 | 0.3 | 5.9 | 9.3 | 47 | 33% | 100% |

| One run each | Handoff p50 / p99, ms | Goal for p99 | Log write in progress | Executor busy | Build in progress | Cores of 32 |
|---|---|---|---|---|---|---|
| 160,000 commits/s, with more generator threads, and the builds' variants below | 7.8 / 30 | 15 | 80% | 43% | 64% | 24 |
| `jobs`, 50M keys, 20 s | 5.1 / 20 | 6 | 83% | 13% | 39% | 22 |
| `zipf`, the same | 6.7 / 24 | 12 | 81% | 11% | 58% | 23 |

What stands in the way:

- **The floor.** On these machines a handoff at `local` has a p50 of 3.1 ms and a p99 of 5.9, which is already the goal of `jobs`.
- **At 160,000 commits/s, bursts and collections meet a pipeline with little slack.** The slowest handoffs are in entries of four to seven times the median size, and every stage is two to twenty times slower.
  In the cold runs, 42% to 82% of them met a collection. Without any checkpoint, p99 was 32 ms beside 31, before the changes.
- **With 50M keys, `jobs` waits for the one disk.** Both runs directly follow the bulk load, so checkpoints run throughout. While two members wrote theirs, log writes took 6 to 18 ms in place of 0.7. The seconds with less of that have 8 to 12 ms.
- **`zipf` is slow outside the log:** in the way to the leader, the reply and the read. In its worst episodes the loops of brokers and members took 5 to 16 ms for 2 to 7 ms of CPU time. Each member also spent half a core on cold pages.
- A run with 20M keys and 160,000 commits/s was overloaded throughout (p99 3.8 s, 31,000 failures), while the host stole up to 39% of a second. It was not repeated.

## Attempts without a gain

Each was a few lines of the temporary patch, and was not committed.

| Attempt | Result |
|---|---|
| Builds on 6 or 4 of 8 Ps, so that the loops always find one | Within a run, p99 was 26 ms with 8, 24 with 6 and 39 with 4. `saturate` at `dense` showed no difference |
| No zeros written to new log segments | One warm run had 31 ms, like the others |
| Polling, in `wide` with 200,000 keys. Within a run of 36 s, as p50 / p90 / p99 | As it is 5.05 / 7.7 / 13.1 ms; always parked 5.34 / 8.0 / 20; suspended for up to 16 s, and parked meanwhile, 5.46 / 9.9 / 37 |
| The same at `local` | 3.12 / 4.2 / 5.9 ms; 3.47 / 4.7 / 7.1; 3.19 / 4.3 / 6.2 |

So **polling did not hurt in `wide`.** The earlier 21 and 12 ms were one run each, and the p99 of single seconds in this run ranged from 8 to 54 ms. The rule is unchanged. The goal of 7 ms is below this p90.

## `saturate`

Members, brokers and the generator each use a third of 25 busy hardware threads, at 33, 37 and 36 µs a commit. In a member the tree is 45% of that, and SHA-256 alone 12%. A broker wakes for every few commits:
system calls are about half of its time, and Go's scheduler a fifth. Within one run, in thousands of commits/s:

| A busy broker | Intervals of 1.5 s |
|---|---|
| As it is | 222, 233, 245 |
| Sleeps 0.3 ms after each batch | 221, 243, 251 |
| Sleeps 1 ms | 242, 266, 261 |
| Blocks on its thread, outside Go's scheduler | 228, 239, 241 |
| Writes to its parent at most every millisecond | 233, 225, 241, 226 |

The sleep gains 10% only because 64 brokers share the members' cores, and would delay every cached read. None was kept. Twice Valkey's rate needs 422,000 commits/s, or 45 threads at this cost.
Three alternating pairs against 0.8.0 had too much steal time to rank them: 219,000, 151,000 and 227,000 for 0.8.0, and 143,000, 218,000 and 202,000 now. So the loss of 5% to 8% is not shown to be gone.
