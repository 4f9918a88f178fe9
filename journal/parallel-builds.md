# The duration of a build

## Problem

On members with 8 virtual cores at 160,000 commits/s, the stage `apply` took 30 to 60 ms and grew first, while the process used only half of its cores.
Builds used 1.85 cores, and the goroutine that led them waited for over half of the time. A runtime trace on another machine showed 2.3 busy threads during a build, of 8.

## Method

A temporary test replayed the log of `jobs` at `dense`: 2M keys, and then 900,000 commits of 2.35 keys. It changed the variant after each batch, so that all met the same noise.
The machine has Xeon cores with SHA instructions, and other work ran on their sibling threads. Each figure is from one replay, in µs for each commit.

## Tasks

Each inner node with enough writes used to start goroutines of its own. A task could have three sixteenths of a batch, and threads slept and woke between the levels.
Now the batch is divided first, one set of goroutines takes the tasks with the largest first, and the caller joins the top nodes.

| Elapsed time on 8 cores; CPU time | Batches of 250 commits | Of 1,500 |
|---|---|---|
| Nested forks | 3.78; 11.4 | 2.13; 7.4 |
| 2 tasks for each goroutine | 3.30; 11.2 | 1.98; 7.2 |
| **4** | 3.21; 11.3 | 1.88; 7.3 |
| 8 | 3.34; 11.5 | 1.90; 7.3 |

## The sort

It was 0.6 to 0.7 µs of the elapsed times above, on one thread. Most of that was mispredicted branches. A quicksort on the first 16 bytes after the common prefix, without
such branches, took 0.38 µs in place of 0.79 in batches of 500. The library's sort finishes ranges that are short or have equal heads.

## Hashing 16 nodes at once

SHA-256 is a third of a build. "tree: hash the new nodes of a batch together" defers the hashes, and computes those of a level in the 16 lanes of AVX-512.

| CPU time on one core | As before | Deferred only | Deferred, in lanes |
|---|---|---|---|
| Batches of 500 | 8.16 | 8.50 | 7.65 |
| Batches of 4,000 | 7.40 | 8.15 | 7.46 |
| Batches of 500, with `GODEBUG=cpu.sha=off` | 17.4 | 17.1 | 8.2 |

The guess was 2.5 times the speed of the SHA instructions. It was 1.7 times for 128 leaves, and 1.2 times for the 12 to 32 of a task, and the second pass over the nodes cost most of that.
So it was removed. **It halves a build on a CPU with AVX-512 and without SHA instructions,** such as Skylake and Cascade Lake, and that commit is the place to start for those.

## Free memory

`madvise` was 10% of a leader during a large fence. One collection at that load frees more than the fixed 256 and 512 MiB that the allocator kept, so it released pages that the next second faulted again, as small pages.
It now also keeps what the last two seconds allocated. The gain was not measured.
