# A peak on untouched memory

## Problem

`jobs` at `dense` with 160,000 commits/s had a handoff p99 of about a second on a new virtual machine, and under 100 ms later ([performance-0.9.0.md](performance-0.9.0.md)). The cause had not been traced.

**The goal, a first run within twice the later ones, is met on wholly untouched memory. It is not met when used memory runs out during the peak.**

## Method

`rootcast-bench run --workload jobs --scale dense --keys 5000000 --commit-rate 160000 --warmup 2s --duration 5s`, on 32 EPYC cores. A sampler read each process's RSS, faults and CPU times every second.
A *cold* run is a machine's first, or runs beside a process that holds every page used before. A *mixed* run follows a smaller one, so it starts on used pages and runs out of them.
*Local* runs had 18 cores of a shared machine, and 110,000 to 130,000 commits/s. Each series had another machine, and they differ more than some variants do.

An untouched huge page comes at 400 MiB/s and small pages at 320, against 25,000 and 1,800 for used ones. Eight threads each get that rate.

## Causes

1. **The brokers' commit windows held the load back.** In a local trace, the leader answered in about 10 ms while the clients' p99 was 540. Sixteen leaves had a least window of 24 each, and stayed near 50.
   They passed about 60% of the load for 0.5 to 0.8 s, until the growing backlog had raised their allowed delay. Page faults only add the latency that keeps the windows small.
   The machine has about 7% of spare capacity, so the backlog lasts seconds, and the fair queue gives it to the larger jobs. With 16 times the least window, the first second's commit p99 was 30 and 48 ms, against 671 and 249.
2. **Three members touched 800 to 900 MiB in the first second,** for 4 cores of system time: the first 256 MiB of each window, and the garbage until a collection.
3. **Pages were read before they were written,** which maps the zero page, faults again and interrupts every thread. A nil check did that in `touchPages`. The 16 MiB of the deduplication index's heads did it on the executor, for 60 to 100 ms.
4. **In a mixed run the window's pacing comes too late.** It has measured used pages, and so allows 1 GiB/s. The members then grow by 1.4 GiB/s in all for 2 to 3 s, with 7 cores of system time.
   The two bad runs of 0.9.0, at 2.7 and 4.2 GiB, fit a cold and a mixed one.

Wrong guess: that builds waited for the population of slabs. Populating further ahead did not shorten the stall.

## Runs

Each row adds to the one above, unless it says otherwise. A cell is the p99 of the measured time in ms, and in parentheses that of the warm-up's first second. A star marks over a core of steal time.

| Series | Nodes | Cold | Mixed | Used memory |
|---|---|---|---|---|
| 1, 2 | Before | 78 (1,277), 663 (2,555), 52 (770) | 2,179 | 82 (208) |
| 2 | Populate 128 MiB ahead | 528 (2,293) | | |
| 2 | [Thinned history](history-thinning.md) | 163 (1,146), 91 (966) | | 75 (1,032) |
| 3 | No read before a write; the allocator's and the collections' changes | 1,015 (2,949), 1,884 (2,555) | | 87 (401) |
| 3 | That with the allowed delay in one step, which was not kept | 679 (2,555), 1,368 (3,080), 4,259\* | 2,752 | 75 (540) |
| 4 | The fourth row with a reserve | 92 (499) | | |
| 4 | The fourth row with a least window of 96 | 115 (450) | | |
| 4 | **With both** | **111 (135), 84 (116)** | 790, 1,409 | |
| 5 | Commit bodies in slabs, and the rate read at each update | 156 (249), 79 (167) | 335, 464 | 104 (92) |
| 5 | That with a fixed growth of 128 MiB/s | 89 (352) | 69 | |
| 6 | The ninth row without thinning | 75 (368) | | |
| 6 | That with a least window of 48 | 118 (1,146), 4,227\* | 1,044 | 168 (933) |

The kept code is the eighth row without thinning. **That exact combination was not timed on 32 cores:** the eleventh row differs from it by the commit bodies and the rate's reading.
The run with 4,259 ms had two failed calls. No other had any, and none had a violation.

## Kept

- **The members' children divide a least window of 1,536 commits,** at most 96 each. From 64 children on, nothing changes.
  It may cost other jobs during a start with `Put`. Locally their p99 was 77, 56 and 56 ms, against 49, 43 and 37. On 32 cores with 5 of steal time it was 112 and 110, against 148 and 181.
- **A member keeps half of its tree's size resident and empty, up to 512 MiB.** It refills that only when the tree grows, so a peak pays for none of it. An idle member is that much larger.
- Slabs are populated up to 128 MiB ahead, and both reads before a write are gone. Neither showed a gain by itself.

## Not kept

| Attempt | Why not |
|---|---|
| "flow: give a constant load its allowed delay in one step" | Most of the backlog forms in the first 400 ms, in which a load cannot be told from a gradual burst. No gain in series 3 |
| "history: keep a long window's commits outside the Go heap, and pace it by the current rate" | The heap's faults fell from 100,000 to about 20,000 a second, with seconds of up to 76,000. Mixed runs still stalled |
| A fixed growth of the window, which was one line | The only mixed run without a stall, but a single one, and with thinning. On used memory a full window would take 40 s to grow in place of 10, so reads that succeed today would expire |

## What stands in the way

A measurement of past pages cannot tell whether the next is untouched. So the window must either grow slowly on every machine, or its pages must be resident beforehand: up to a sixteenth of the memory limit, also on an idle member.
The reserve is the first 512 MiB of the second option. The rest was not tried.

## A restart

`BenchmarkRestart -restart-keys 25000000 -restart-log-bytes 800000000`, on 8 cores. It now starts from a checkpoint in ranges, as a member does.
The load left its 3.9 GB in the page cache, which doubled the new memory, and now evicts each file. With that and the allocator's larger reservations, a restart took 6.3, 7.7 and 6.2 s, against 9.0, 9.9 and 6.2. The two were not timed apart.

The log is the larger term, at about 4.5 s on half of the cores. Its batches exceed the editor's buffer, so the executor runs builds itself, and those do not overlap with execution. Smaller batches were not tried.
The backlog of commits after a restart was not measured.
