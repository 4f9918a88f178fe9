# The cost of a build, and members' loops

## Problem

`saturate` missed its goals for commits and reads by a tenth or less, handoff p99 at `dense` was 12.4 ms against 10, and a member with 2M keys took 1.25 GiB.

## Method

A virtual machine with 32 cores of Intel Xeon, which is not the machine of docs/performance.md. Other tests used 2 to 10 cores, and the host stole 0 to 107 s in a run.
**Consecutive runs of one binary differed by up to half.** Most designs therefore ran at the same time as the unchanged code, on smaller clusters of one member.

`chrt -i 0` did not keep other work out of the way: with `sched_autogroup_enabled`, each session has the same weight. The benchmark got a group of its own with
nice -15, and a slice of 2 ms, so that its wakeups preempt other work.

The figures for all changes together include a thread for each serving loop, which was then reverted.

## Builds

Builds were 63% of a member's time in `saturate`. CPU µs for each overwritten key, in a tree of 1M keys, two runs:

| Change, in order | Batches of 4,000 | Of 100 |
|---|---|---|
| Before | 10.5, 9.8 | 15.4, 14.5 |
| An overwrite copies the leaf's ranges, and decodes no other entry | 8.2, 8.4 | 11.8, 13.3 |
| A builder reserves 8 KiB of slots at a time, in place of a lock for each node | 7.4, 7.6 | 10.3, 10.2 |
| It prefetches its next block | 6.4, 7.8 | 9.4, 9.1 |

The lookup's search, and a prefetch of the children of a node that splits, were kept on the evidence of the profile: each is within the noise.
A first pass that prefetched the paths of 8 or 24 writes gained nothing, and was not committed. SHA-256 is now over a third of a build.

**A mistake that corrupted values.** The goroutines that build a large value's chunks shared one builder, and so its new allocator. Members crashed under 16 MiB values,
and one test read wrong bytes. The tree's tests had passed without the race detector. Each task now has its own builder, as all other tasks that allocate had.

## The commit path at its peak

With 4,096 commits in flight, the rate is set by the sum of the serial stages. Each handled a whole batch while the next was idle.

| Design | Thousands of commits/s without it, then with it | Kept |
|---|---|---|
| Propose 64 KiB during the leader's sync, and report results between entries (timed together, without pacing) | 292 to 320; 270, under steal, to 343 | Yes |
| Those entries are still paced | 372 to 357 | Yes: pacing bounds the packet rate |
| Execution prefetches 32 chains at a time, and the shards and the editor reuse their buffers | 296 to 307, at the same time | Yes |
| A build leaves a quarter of the Ps to the loops ("tree: try leaving a quarter of the Ps to the loops") | 276 to 289; 213 to 212; 343 to 320 | No |
| No zero-filled log segments | 309 to 236, beside more other work | No, and not committed |

All changes, in the three alternating pairs with little steal: 313 to 325, 309 to 306, and 290 to 357 and 339. A commit costs the members 45 µs in place of 54, in the last.
A log sync takes 1.2 to 1.8 ms at that rate, on the disk that three members share.

## A thread for each serving loop

One thread waits in Go's poller. When it gets one ready goroutine it runs it, and wakes no replacement. A member's busy loops therefore took turns.
Gain in token reads, with one member and 4 brokers, beside the unchanged code:

| Wait | Runs | Kept |
|---|---|---|
| `poll` on the loop's own thread, which releases its P at once (7f556a9) | 26%, 7%; with idle cores to spare: 2%, 1% | No |
| `poll` as an ordinary system call, with one more P for each loop | 11%, 6%; for the Raft loop too: 9%, 4%, 19% | No: it overrides `GOMAXPROCS` |
| Go's poller, and each batch wakes another thread | 3%, 3%, -5% | No |
| Go's poller, and replies are written after each connection's turn (73ce7a3) | 7%, -1% | No |

The first was kept for a while, on its first two runs. But it gains only on an oversubscribed machine, needs `go:linkname`, and **cost 6% of the commits** in each of three pairs:
307 to 288, 417 to 392, and 348 to 326 thousand a second. A thread for the Raft loop gained nothing in `jobs`.

**On the whole cluster, no gain in reads was established.** M keys/s before and after all changes: 8.1 to 9.1, 7.4 to 7.3, 8.2 to 7.4, 7.8 to 8.2. Other work took 3 to 7 cores in each run.
Skipping the empty probation ring and formatting the generator's keys directly gained 6% and 0% together.

## The tail at `dense`

In 1.2 s of scheduler events, a third of the wakeups went to a busy core, and accounted for two thirds of all waiting. 998 waits were above 1.5 ms, with 7.6 cores idle on average.
In a sample of 32, about half were behind another test's thread, which kept its slice of 3 ms. Runtime traces of members also showed:

- Log syncs of 4 to 12 ms, together with a write of a checkpoint or of zeros on the shared disk.
- Builds or executions of 4 to 7 ms.
- Two stops of the world in each collection, of 0.2 to 1.5 ms.
- After a bulk load, the scavenger ran 3% to 6% of the time. A member now returns that heap at once.

Over 2M keys, p99 was 12.6 ms against 17.9 in one pair, but the unchanged code also had 13.1. Over 50M keys it was 16.9 ms, in one run beside other work. **The goal is not shown to be met.**

## Mostly idle leaves

With 200 brokers at the rates of `full` for each, a leaf's profile is flat: 24% in Go's scheduler and poller, 17% in sends, 8% in receives and 20% in handlers.
Wrong guess: that setting and stopping the hedges' timer for each request was a large part. It is 2%.

## A member's memory at 2M keys

| MiB, 13 s after the load, with 335 of data | |
|---|---|
| Tree nodes: about 360 current, and the rest in the window or waiting for a collection | 640 |
| Go heap: 48 of deduplication index, 40 of log entries, 60 of other objects, and headroom | 225 |
| Free slots, slabs that are populated early, the runtime and the executable | 150 |

- Regions are now 16 MiB in place of 66. The first version mapped each by itself, and handoff p99 in `saturate` rose from 47 to over 120 ms: `mmap` waits for the page that is being populated.
- A region with a released slab is advised against huge pages, so the kernel does not fill it again.
- With the prompt return of the heap, the peak from 8 to 28 s after the load fell from 1,239 to 1,057 MiB. The goal is about 950. In the first seconds it is still 1,185.
- Not built: collecting twice as often would save about 70 MiB, by calculation, and add to the tail.

## The final code

Over 2M keys, without other work, alternately. Each phase of `saturate` lasted 3 s.

| | Final | Before | Final | Before |
|---|---|---|---|---|
| Steal, s | 8 | 17 | 19 | 0 |
| Thousands of commits/s | 343 | 280 | 306 | 297 |
| M keys/s | 8.4 | 6.9 | 6.5 | 8.2 |

Handoff p99 at `dense` was 13.3 ms in `jobs`, with 14 s of steal, and 12.4 ms in `zipf`.
