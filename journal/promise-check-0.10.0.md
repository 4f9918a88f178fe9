# Promise check of 0.10.0: clients' histories and members' memory

A model that wrote none of the code ran these checks on unchanged programs, as separate processes on five cores of a busy machine.
No run showed a lost or repeated write, or a wrong answer. One load stalled the members, and two crashed them.

| Build | Commit |
|---|---|
| A | "broker: test that a watch counts as new after a long pause" |
| B | "all: restore the bounds that tests lost in release 0.9.0" |
| C | The main branch just after "memory: leave a small member room for large commits" |

## Finds

| Bug | Found in | State |
|---|---|---|
| [Prefix conditions of many users end other users' leases](bugs/prefix-conditions-of-many-users-end-leases.md) | A | Fixed in B: the longest read fell from 9 s to 0.7 s |
| [Large commits beside full tables of outcomes crash members](bugs/large-commits-beside-full-results-crash-member.md) | A | Fixed in C for that load |
| [Large commits after scattered overwrites crash members](bugs/large-commits-after-overwrites-crash-member.md) | C | Open |

## Histories

Each run has 3 members, or 5 if its name says so, and 8 brokers in three levels. It lasts 40 to 90 s, and `long` 10 minutes.
The checker is that of the earlier checks, and shares no code with the project's. It replays the commits in a model, and compares each result, refusal, condition, read, listing and watch at its version.
It also checks freshness in every read mode, rounds, fences, allgathers, locks, leases and TTLs. In some runs, half of the workers use the C library.
Redis, Python and command-line clients share counters and logs, and have a second checker. The table counts their calls as *other calls*.

| Runs | Faults and load |
|---|---|
| `all-*`, `long`, `rounds`, `rate`, `results`, `large-values`, `one-shard`, `hot` | Kills, pauses, handovers, partitions, one-way blocks, delays and resets, in various combinations. `all-*` and `long` add the faults of `lost-disks` |
| `lost-disks*`, `small-members` | Empty, rolled-back, corrupt and full disks, reboots, and removed members. `small-members*` have a limit of 1 GiB |
| `hung-disks`, `power-loss`, `scan-2` | Frozen ext4 file systems. The last two also shut them down without a flush |
| `packet-loss` | 1 to 60% of the packets lost, with delays, reordering and duplicates |
| `clocks` | Steps of a node's wall clock, from a day back to 30 days ahead |
| `quiet-*` | Commits for only 0.3 s in 12 or 15 s. `quiet-5` has power losses, hung disks, packet loss and wrong clocks |
| `grants`, `upgrade` | Revocations and reloads; a rolling upgrade from 0.9.0 |
| `scan-*` | 48 callers whose prefix conditions, moves and range deletions scan each other's buffered writes |

| Run | Build | Faults | Commits applied | Observations | Other calls | Violations |
|---|---|---|---|---|---|---|
| `all-3` | A | 60 | 25,705 of 30,751 | 51,017 |  | 0, see below |
| `all-5` | A | 56 | 26,744 of 32,459 | 53,552 |  | 0 |
| `clocks` | A | 57 | 24,072 of 28,706 | 43,385 | 70,127 | 0, see below |
| `grants` | A | 37 | 134,769 of 150,186 | 110,872 |  | 0 |
| `hot` | A | 33 | 0 of 0 | 15,709,930 |  | 0 |
| `hung-disks` | A | 23 | 11,984 of 14,709 | 26,346 | 37,812 | 0 |
| `large-values` | A | 36 | 20,449 of 27,026 | 58,745 |  | 0 |
| `long` | A | 510 | 88,945 of 109,412 | 224,140 | 690,392 | 0 |
| `lost-disks-5` | A | 66 | 43,428 of 52,106 | 86,390 |  | 0 |
| `lost-disks` | A | 55 | 33,072 of 40,662 | 69,881 | 97,982 | 0 |
| `one-shard` | A | 21 | 60,779 of 87,959 | 178,818 |  | 0 |
| `packet-loss` | A | 28 | 23,478 of 28,394 | 50,292 | 68,627 | 0 |
| `power-loss` | A | 28 | 14,384 of 17,748 | 34,941 |  | 0 |
| `quiet-3` | A | 62 | 1,281 of 1,683 | 3,130 |  | 0 |
| `quiet-5` | A | 67 | 494 of 666 | 1,401 |  | 0 |
| `rate` | A | 41 | 31,199 of 38,266 | 64,608 |  | 0 |
| `results` | A | 33 | 12,266 of 15,063 | 19,806 |  | 0 |
| `rounds` | A | 67 | 131,511 of 135,267 | 45,535 |  | 0 |
| `all-3` | B | 65 | 17,253 of 20,756 | 35,283 | 54,784 | 0 |
| `all-5` | B | 57 | 29,113 of 35,379 | 58,814 |  | 0 |
| `clocks` | B | 63 | 29,765 of 35,784 | 56,203 | 87,051 | 0 |
| `grants` | B | 37 | 135,332 of 150,414 | 110,096 |  | 0 |
| `hung-disks` | B | 22 | 9,486 of 11,596 | 20,882 | 30,953 | 0 |
| `large-values` | B | 36 | 19,080 of 25,139 | 54,299 |  | 0 |
| `lost-disks-5` | B | 63 | 46,606 of 56,125 | 94,097 |  | 0 |
| `lost-disks` | B | 56 | 34,672 of 42,549 | 71,919 | 99,833 | 0 |
| `packet-loss` | B | 28 | 23,936 of 28,930 | 51,206 | 70,355 | 0 |
| `power-loss` | B | 30 | 11,868 of 14,668 | 28,896 |  | 0 |
| `quiet-3` | B | 62 | 1,571 of 2,046 | 4,006 |  | 0 |
| `quiet-5` | B | 59 | 939 of 1,234 | 2,628 |  | 0 |
| `rounds` | B | 70 | 158,741 of 163,060 | 55,185 |  | 0 |
| `scan-1` | B | 27 | 28,824 of 36,418 | 15,375 |  | 0 |
| `scan-2` | B | 18 | 17,305 of 21,657 | 9,547 |  | 0 |
| `upgrade` | B | 40 | 37,077 of 48,180 | 46,755 | 51,302 | 0 |
| `small-members-large-values` | C | 27 | 69,981 of 75,709 | 56,461 |  | 0 |
| `small-members` | C | 41 | 9,379 of 11,474 | 14,460 |  | 0 |

Two runs of A failed in the harness, and were repeated on B: `all-3` could not import the Python client, and the Redis parser of `clocks` did not know the documented `?reconnect:` error.
`hot` has a checker of its own for reads and watches of hot keys, so the table has none of its commits.

**Planted violations.** All 12 were caught: a lost write, a double application, an applied refusal in each checker, a false condition, a stale read, a torn read, a missed watch event, an early release, a wrong allgather, two lock holders and an early expiry.

**Replaced stores.** Two runs of B had 3 restores, 4 forced recoveries and 140 requested handovers beside paused brokers. Their 26,060 writes and 39,424 reads were consistent within each store.

## Random costly commits

Each episode fills a store of members with 1 GiB to 60 to 100% of its quota, with one shape of keys and values. For 7 s, up to 3,000 callers then send random mixes of conditions and operations, beside watches, listings or exact reads.
Another user holds a lease of 5 s, and the members are restarted at the end.

| Build, members, limit | Episodes | Commits | Other user's longest call, s | Peak resident MiB | Longest restart, s |
|---|---|---|---|---|---|
| A, 1, rlimit | 35 | 510,618 | 1.1 | 671 | 6.2 |
| A, 3, `--memory-limit` | 5 | 43,171 | 1.6 | 580 | 2.6 |
| B, 3, rlimit | 21 | 356,037 | 1.1 | 632 | 4.2 |

No member exited. One lease ended while its client shared a process with the load, though the store answered within 0.2 s. That client was then moved to its own process, and no other lease ended.

## Full tables and large commits

Ten brokers each have two callers with commits of up to 31 MiB. *All* means full tables of results, outcomes, open rounds and TTLs, and *puts* 2,200,000 small commits.
The store is at its quota unless it is *empty*. The scenarios' runs are on the bugs' pages.

| Build | Before the large commits | Limit | Runs with an exit, or peak resident MiB |
|---|---|---|---|
| A | Empty | 1 GiB, rlimit and flag | 0 of 1; 563 |
| A | Only the data | 1 GiB, rlimit and flag | 0 of 1; 698, and 647 with two brokers |
| A | Puts | 1 GiB, rlimit | 0 of 1 |
| A | Results | 1 GiB, rlimit | 2 of 2, and 0 of 1 with two brokers |
| A | All | 1 GiB, rlimit and flag | 1 of 1; 968 and 1,089 |
| A | All | 2 GiB, rlimit | 0 of 1 |
| B | Overwrites | 1 GiB, rlimit | 0 of 1 |
| B | Puts, overwrites | 1 GiB, rlimit and flag | 2 of 2; 863 |
| B | Puts, overwrites | 2 GiB, rlimit | 0 of 1 |
| B | All, overwrites | 2 GiB, rlimit and flag | 2 of 2; 1,911 |
| B | All, overwrites | 4 GiB, rlimit | 0 of 1 |
| C | Puts, overwrites, once with the other tables | 1 GiB, rlimit | 0 of 2 |
| C | All, overwrites, once without open rounds | 1 GiB, rlimit | 3 of 3 |
| C | All, overwrites | 2 GiB, rlimit | 1 of 1 |

## The final code

The model that merged the fixes repeated these runs, unchanged, after the last change of the product, "cli: record that a plain learner had no vote during a removal". Each ran once, beside the others on one machine.
**`long` had one violation:** [a lease's grant failed before its deadline](bugs/late-grant-is-not-repeated.md), which is open. No run lost or repeated a write, or gave a wrong answer.

| Run | Faults | Commits applied | Observations | Other calls | Violations |
|---|---|---|---|---|---|
| `all-3` | 65 | 24,102 of 29,084 | 49,477 | 70,240 | 0 |
| `all-5` | 54 | 43,686 of 52,565 | 83,862 |  | 0 |
| `clocks` | 65 | 36,800 of 43,885 | 66,906 | 95,059 | 0 |
| `grants` | 37 | 195,400 of 214,426 | 150,970 |  | 0 |
| `hot` | 34 | 0 of 0 | 28,787,543 |  | 0 |
| `hung-disks` | 23 | 21,039 of 25,504 | 43,165 | 52,767 | 0 |
| `large-values` | 36 | 27,786 of 36,447 | 78,145 |  | 0 |
| `long` | 512 | 116,687 of 140,089 | 265,671 | 936,431 | 1, see above |
| `lost-disks-5` | 65 | 47,121 of 56,308 | 89,543 |  | 0 |
| `lost-disks` | 56 | 56,673 of 69,578 | 120,993 | 138,682 | 0 |
| `one-shard` | 21 | 83,364 of 121,963 | 244,655 |  | 0 |
| `packet-loss` | 28 | 35,386 of 42,435 | 71,729 | 93,995 | 0 |
| `power-loss` | 35 | 26,483 of 32,436 | 59,989 |  | 0 |
| `quiet-3` | 64 | 1,975 of 2,563 | 5,003 |  | 0 |
| `quiet-5` | 65 | 409 of 537 | 1,106 |  | 0 |
| `rate` | 40 | 30,922 of 37,989 | 64,547 |  | 0 |
| `results` | 32 | 23,130 of 28,364 | 38,517 |  | 0 |
| `rounds` | 68 | 198,310 of 203,105 | 69,040 |  | 0 |
| `scan-1` | 27 | 40,644 of 46,374 | 16,574 |  | 0 |
| `scan-2` | 21 | 23,257 of 27,522 | 11,138 |  | 0 |
| `small-members-large-values` | 27 | 165,611 of 176,254 | 119,419 |  | 0 |
| `small-members` | 40 | 14,844 of 18,082 | 22,783 |  | 0 |
| `upgrade` | 40 | 53,362 of 66,704 | 67,996 | 73,082 | 0 |

- All 12 planted violations were caught. A run of elections and one forced recovery had no violation.
- In 23 episodes of random costly commits under an rlimit of 1 GiB, no member exited and no lease ended. The other user's longest call took 0.91 s, and the longest restart 2.4 s.
- The scenario of the open crash still fails. The 19 fixed scenarios that run only by name pass, and so do `rootcast demo` and `jobs` at `local`.
- Of the 103 scripts for the bugs of release 0.9.0, 101 pass. One needs a node of 0.8.0, and one assumes that a preemption stops its processes. Their scenarios pass. [leads.md](leads.md#the-regression-scripts-of-040) has the older scripts.

## Not checked

- A cgroup's limit. The machine had no cgroup for tests, so the limits were `RLIMIT_DATA` and `--memory-limit`. No limit above 4 GiB was filled.
- Jumps of a monotonic clock, and rollbacks beyond the fault model.
- Launchers, Slurm, PyTorch, asyncio, Redis client libraries, certificates, spares, monitoring, the accuracy of rates, and thousands of brokers.
- Version gaps in runs with allgathers, leases, disk faults or revocations. The checker accepts every expired handle.
