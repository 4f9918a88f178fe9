# Breadth-first builds, and hashing in lanes

## Problem

In `jobs` at the target rate over 50M keys, builds were 45% of the leader's profile and 58% of a follower's. In `saturate` they were 27 to 41% of a member.
The builder descended depth-first and prefetched one child ahead, so most of a write's cache misses came one after another.

## The roofline

One overwritten key among 2M, in a batch of 1,000, replaces about 2,600 bytes of nodes. The format fixes those bytes: a node's first block holds its size and totals, so no hash state can be reused.

| Term | µs a key | How it was counted |
|---|---|---|
| SHA-256 | 1.7 | 2,600 B at the measured 1.5 GB/s of `crypto/sha256` with SHA instructions |
| Reading the old nodes, and writing the new | 0.3 | 5,200 B at an assumed 20 GB/s for one core |
| **Limit** | **2.0** | |
| A build before, and now | 4.9 to 6.0; 4.3 to 4.5 | The results below, in batches of 500 |

Of a build's time now, hashing is about 41%, allocation 11%, copying 9% and the descent 12%. No other term is above 8%.

## Method

Two AMD EPYC machines. The Zen 3 has SHA instructions, no AVX-512, and ran nothing else. The Zen 5 has both, and was shared.
There, single changes were compared by a temporary test that switched the variant after each batch. It repeats to about 1% for overwrites and lookups, and 4% for insertions.

## Each change

| Change | Effect on the Zen 5 | Kept |
|---|---|---|
| A task descends breadth-first, and hashes in lanes | Overwrites 5.1 to 3.6 and 3.9 µs, insertions 5.3 to 3.9 and 4.0; separate runs | The descent |
| One burst of prefetches for the first line of each node of a level | 9 to 12% of overwrites, 3 to 5% of insertions | Yes |
| A child whose shape and first key stay needs no structure check; results are written in place. Timed with a cheaper search for unhashed nodes | 8% and 10%, at the same time on two cores | Yes |
| Tasks of 32 writes in place of 64; of 16 | 2 to 5%; 1 to 4%. With lanes, 256 were 12% slower than 64 | 32 |
| `GetMany` interleaves 16 keys with 8 lines each, in place of 32 with 6 | 5 to 10%, over 1M to 15M keys | Yes |
| It interleaves 8, 64 or 128 keys, or prefetches after each search | 4 to 60% slower | No |
| The allocator reserves its next slots early, to prefetch the first | 2 to 4% on reused memory, and none on new | No |
| Prefetching 8 nodes ahead; the neighbors of a split leaf; a linear partition of few writes; hashing a node as soon as it is built | Each within the noise, or slower | No |

*Wrong guess:* that overlapping the misses would halve a build. Under them the profile is flat.

## Hashing in lanes

"tree: build breadth-first, and hash 16 nodes at a time" defers a task's hashes, sorts the nodes of one height by size, and hashes 16 in one call of AVX-512 assembly.
The standard library hashes one message at a time, and the earlier attempt had found no module that exports such a function. It reached 3.6 GB/s for 64 leaves and 3.9 for 256, against 1.5.
The kernel of [the earlier attempt](parallel-builds.md) reached 2.9 for 128, since it returned to Go after each block.

| µs a key on the Zen 5, in one process | In lanes | Deferred only | Not deferred |
|---|---|---|---|
| Overwrites in batches of 700, two runs | 3.02, 3.52 | 4.04, 4.61 | 3.87, 4.50 |
| In batches of 30 | 3.95 | 5.10 | 4.92 |
| 1M addresses in random order, three runs | 3.91, 4.98, 4.25 | 5.10, 6.10, 5.66 | 4.90, 5.97, 5.41 |

That is a fifth of a build. By calculation from the profiles, it is 6 to 8% of a member in `saturate`, about 6% in `jobs`, and under 5% of the leader in a fence. It was not timed end to end on a CPU with AVX-512.
On the Zen 3, deferring cost up to 10%. The bar for keeping assembly was 10% of a member, so "tree: hash with crypto/sha256 again" removed it.

## Results

Alternating runs on the Zen 3, of the code before and with only these changes and that of [the quotas](bugs/full-quota-forces-builds.md). All figures of the first run before were slow.

    go test ./internal/model/tree -run '^$' -bench 'Overwrite|JobStart|GetMany' -cpu 1

| ns a key | Before | Now |
|---|---|---|
| Overwrites in batches of 3 | 10,214, 9,156, 8,524 | 8,269, 8,030, 7,685 |
| Of 30 | 7,794, 6,711, 6,491 | 5,615, 5,583, 5,568 |
| Of 500 | 6,045, 5,177, 4,902 | 4,460, 4,308, 4,300 |
| Of 4,000 | 4,628, 3,979, 3,849 | 3,741, 3,586, 3,601 |
| Addresses in random order | 5,733, 4,859, 4,455 | 4,654, 4,408, 4,395 |
| `GetMany` | 789, 794, 774 | 647, 624, 613 |
| Sequential load | 718, 483, 457 | 492, 452, 456 |
| Loading a checkpoint's runs | 596, 552, 523 | 562, 549, 533 |

| `saturate --scale local --keys 2000000`, 5 s of commits after 5 s | Before | Now |
|---|---|---|
| Commits/s | 210,240, 232,693, 231,444 | 206,927, 238,173, 233,426 |
| A member's CPU µs for each | 14.4, 12.5, 12.6 | 15.1, 11.8, 12.0 |

**No gain in the rate of commits is shown.** An earlier series on that kind of machine was discarded, since its cores waited for the host about as long as they ran.

## What stands in the way

- **`saturate` is not bound by builds.** In one profile a commit cost the three members 31 µs, 12 of them in builds, and the brokers and the generator 67. Free builds would save 12%, and the goal needs about 40%.
- **A fence is not either.** Its commits arrive in key order, and at full size its builds cost the leader about 2 µs a rank.
- **Larger batches save little.** Eight times as many writes cost 17% less each, and every fresh read would wait for them. Under load a build already takes all that was executed during the previous one: about 750 commits in `saturate`.
- **Scattered writes need fewer bytes on a path,** which changes every root hash.
- The executor's reads of the tree and of its buffered writes did not show in the profiles of `saturate`, `jobs` or a fence, and were left alone.
