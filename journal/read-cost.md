# The CPU cost of a token read

## Problem

The goal of 40 times etcd's reads is 11M keys/s on 32 cores: 2.9 µs a key for the generator, a broker and the members together,
or about 2.5 µs at the utilization that a closed loop reaches. A key cost 3.2 to 3.4 µs.

All figures are from a shared 32-core virtual machine at load averages of 25 to 200. Variants ran **at the same time**, because consecutive
runs differ by up to 30%. Unless noted, the load is `saturate --scale dense --keys 1000000 --brokers 2 --sessions 50000 --concurrency 512`,
with a read phase of 2 or 3 s. The members' figure includes a checkpoint of the commit phase, and is the noisiest.

## Where the time went

One profile with 4 brokers and 2M keys, in which half of the keys were fetched:

| Process | µs a key | Largest parts |
|---|---|---|
| Broker | 1.31 | Entry cache 25%, system calls 14%, codec 14%, allocation 12% |
| Members | 1.00, or 2 for each fetched key | Tree lookup 56%, mostly memory stalls; system calls 14%; scheduler 8% |
| Generator | 0.92 | Checks 28%, system calls 17%, cache misses on the state of calls in flight about 10% |

A hit costs a broker about 0.5 µs. A miss costs about 2 µs there and 2 in a member, so the miss rate is the largest factor. A fifth of the keys
are cold or absent. With only those missing, a key would cost 2.1 µs, or 15M keys/s: the roofline of this design. But the large
jobs span all 16 brokers, so by estimate each broker reads over 100 MB of their keys.

## The miss rate

The workload's own plans for one of 16 brokers, replayed against the real cache without writes:

| Entry cache | Keys that miss, 24 MiB | 48 MiB |
|---|---|---|
| One ring | 57.5% | 46.3% |
| A probation ring; the main ring admits a key on its second miss | 48.2% | 38.3% |
| **The same, and one in 32 keys on its first miss** | 48.9% | 38.7% |

- With 2 real brokers, the fetches fell from 51% to 44% of the keys.
- The main index remembers a first miss in a slot with an invalid position, which costs no memory. Small records leave it no such slots,
  and a new working set would then hardly enter. The unconditional admissions bound that.
- The price is a second miss for each key of a new working set, once the cache is full. A large reply bypasses probation, because its read
  would find its first keys evicted and fetch everything again.
- No gain: renewing entries in the last half of their life, not the last quarter (1 point worse); a probation ring of twice the size (0.3 worse).
- Not done at first: a larger default. A leaf under overload was within 2 MiB of its bound ([broker-memory.md](broker-memory.md)).

## Other changes, each by itself

| Change | Effect | Kept |
|---|---|---|
| A miss reuses the lookup that failed, and scratch space for its request and reply | Broker 1.52 to 1.37 µs, and 1.50 to 1.32 | Yes |
| Conditional moves in the searches of a bucket | Cache alone: 327 to 269 ns a key, 395 to 297, 329 to 269 | Yes |
| The tree descends once while the least and the greatest key share a path | Tree alone, 3.25M keys: 7% of 910 to 990 ns | Yes |
| It prefetches the payloads | 4% | Yes |
| It reads a key's head without a copy | 3%; all three 15% | Yes |
| Pipelines and the checker prefetch the next calls and sessions; entries are filled in place | Generator 1.14 to 1.13 µs, 1.16 to 1.06, 1.06 to 0.95; in the last two the unchanged broker was also 4 to 6% faster | Yes |
| Other prefetch ranges for a node | Within 1%, or 9% worse without the links | No |
| Huge pages for the entry cache | 3% of the broker, in one run | No |
| Profile-guided optimization | 1% of the broker and the generator, for 150 CPU seconds in a first build | No |
| A direct-mapped table for the fetches in flight | 0 to 2% of the broker, although the profile gave the map 8% | No |
| Passing records in registers in place of items | Within the noise | No |
| Flushing busy connections every 150 µs of a long batch, so that the stages overlap | Throughput 0 to 8% higher in five pairs, and 27% lower in one | No |

Wrong assumption: the bucket search was documented as having no branch. The compiler had turned its running `min` into one.

All kept changes together, in three pairs:

| µs a key | Broker | Members | Generator | Sum |
|---|---|---|---|---|
| Before | 1.39, 1.43, 1.48 | 1.08, 1.47, 1.41 | 1.06, 1.09, 1.13 | 3.53, 4.00, 4.02 |
| After | 1.19, 1.22, 1.35 | 1.24, 1.08, 1.23 | 0.94, 0.97, 1.06 | 3.38, 3.27, 3.64 |

That is about 11% less, and the goal needs about 25%.

## `jobs`: the number of system calls is not the cost

At the `dense` rates of one broker (2 brokers, 240,000 reads/s, 5,000 commits/s), system calls are 40% of its profile. It runs about 4,000
batches a second, with 13,000 writes and 9,000 reads, and almost never sets its timer or wakes itself.

| Change | System calls | Brokers' CPU time |
|---|---|---|
| All of the above | Not counted | Within 1%, with 7% fewer fetches |
| Polling once more before the flush | A fifth fewer batches, 15% fewer writes | Within 1%, in three pairs |
| `--connections 1`, which is not the scale's | 5,300 writes and 4,000 reads | 5 to 7% less, in three pairs |

So the cost probably belongs to each wakeup, with its cold caches, and not to each call. The loop was left as it is. The handoff's tail could
not be measured on this machine. Untested: by calculation, the large bursts occupy the commit path for about 1% of the time, which would set the p99.

## Second round: batches, reuse and a larger cache

### Roofline

A closed loop of 4,096 calls keeps about 25 of the 32 cores busy, so 11M keys/s needs 2.3 µs a key. Release 0.2.0 took 3.2 to 3.3.
The kernel's part is a quarter of each process, about 0.55 µs a key: two socket calls for each hop and batch, the copies, and the wakeups. With a
cache of 400 MB, only first reads miss (31% of the keys in so short a run), and a key took 1.65 µs where the default took 1.91. That is the floor of this
design on that machine, about 14M keys/s.

### Each change by itself

Each row compares all changes with all but that one. The two ran at the same time, twice, at load averages of 15 to 45:
`saturate --scale dense --keys 2000000 --brokers 2 --sessions 150000 --concurrency 512`, without checkpoints. Two runs of one binary differ by up to 5%.

| Change | µs a key without it, then with it | Kept |
|---|---|---|
| 36 MiB more for entries while memory is free | Fetches from 63% to 49% of the keys. Sum 1.77 to 1.57, 2.00 to 1.79 | Yes |
| One lookup for the reads that arrive together, up to 96 keys | Members 0.62 to 0.50, 0.76 to 0.63. Broker 0.79 to 0.70, 0.97 to 0.92 | Yes |
| The tree prefetches a level in one burst, and searches without bounds checks | Members 0.84 to 0.61, 0.68 to 0.53 | Yes |
| A miss reuses its request and its fetch | Broker 0.70 to 0.62, 1.01 to 0.95 | Yes |
| Linear probing in place of a Go map for the fetches in flight | Broker 0.96 to 0.91, 1.02 to 0.98 | Yes |
| Keys and items coded without a call for each field | Sum 1 to 2%. `BenchmarkReadRoundTrip` 394 to 218 ns, the best of three | Yes |
| A bucket compares eight tags at a time | Not visible. `BenchmarkReadThrough` 2 to 7% less in four pairs | Yes |
| Generator: no shared cache line of random sources, one job prefix a request, burst prefetch of the ledger | Not visible with two pipelines (0.88 to 0.94, 0.96 to 0.90) | Yes |

Later changes, with other loads:

| Change | Effect | Kept |
|---|---|---|
| 44 MiB in place of 36 | Fetches from 39.4% to 37.6%, in a replay of one of 16 brokers | Yes |
| A pipeline prefetches the calls of 16 buffered replies; the generator's keys are inside its request | Generator from 0.92 of the broker's time to 0.87, in four pairs | Yes |
| The generator sizes its ledger before `saturate` measures | Generator from 1.04 of the broker's time to 0.89, in one run each. Page faults had been 11% | Yes |
| A typed deadline heap, fewer clock reads, no loop for a value's last bytes, no copy of a hit's data | Not measured alone. Each was 1 to 3% of a profile | Yes |
| Flushing all connections after 48 frames of a batch | 0.15 more cores of 4 were busy, the broker took 7% more, and throughput did not rise | No |
| The same for the parent's link only | Within the noise | No |

The same pairs on `jobs` and `zipf` at the `dense` rates of two brokers: the brokers took 9 to 12% less CPU time, and fetched 32% and 16% fewer keys.

### All changes together

`saturate --scale dense --keys 2000000 --warmup 1s --duration 6s`, alternating with release 0.2.0. No run had a failure or a violation.

| Series | M keys/s, 0.2.0 | M keys/s, changed | µs a key, 0.2.0 | µs a key, changed |
|---|---|---|---|---|
| eabda3c, before the later changes. Idle machine; the last run waited 25 s for the host's cores | 6.80, 7.93, 7.89 | 9.45, 10.24, 8.14 | 3.54, 3.15, 3.18 | 2.60, 2.45, 2.68 |
| b61c7e8, with all changes, beside other work | 7.11, 5.36, 7.13 | 10.41, 8.34, 6.42 | 3.33, 3.31, 3.32 | 2.22, 2.30, 2.30 |
| e54f67e, on a busy host | 4.44, 4.17, 5.17 | 8.21, 5.18, 7.74 | 4.36, 4.32, 4.44 | 2.87, 3.27, 2.84 |
| 9c1efb8, on an overloaded host: 49 to 560 s of waiting for its cores in each run | 1.64, 1.80, 2.60, 3.19 | 1.20, 2.90, 3.31, 4.82 | 5.5 to 7.6 | 3.9 to 7.5 |

A key costs 31% less. **No run of the default configuration reached 11M keys/s**: 2.27 µs on 25 cores would, but the final code was not timed on an idle machine.
In the last series etcd followed each run of the changed code, with 72,000, 85,000, 123,000 and 103,000 keys/s. Those ratios of 17 to 47 mostly show the host.

### Prefetches block

A profile gave the prefetch instructions themselves 23% of a member and 10% of the generator. The likely cause is that a prefetch that misses the TLB does not
retire before its page walk, which is long under nested paging. Prefetches that are a search apart then hardly overlap. The machine has no hardware counters to confirm that.

| `BenchmarkGetMany -keys 3250000`, CPU ns a key, in separate series | Before | After |
|---|---|---|
| A search without branches, and no common ancestor | 956, 1,112 | 1,117, 1,177 |
| And one burst of prefetches for 32 keys | 956, 1,112 | 870, 919 |
| The same for 96 keys | 870, 919 | 1,227, 1,284 |
| Four unrolled steps, and masks from a table | 807, 807 | 604, 729 |
| A tie of heads compares one suffix first | 706, 810 | 589, 591 |

Wrong guess: that mispredicted branches were the cost of a search. Removing them alone made it slower, at about 180 instructions a level.
Not built: an array of heads beside each inner node. It would halve those instructions, and add to every commit and to the members' memory.

### Admission

The replay again, with 60 MiB. The first figure covers the part of the run that `saturate` measures.

| Policy | Keys that miss | In a long run |
|---|---|---|
| **Unchanged** | 39.4% | 34.5% |
| Admit at once if the read had a hit | 38.8% | 36.3% |
| Admit small values at once | 39.0% | 37.1% |
| Admit values above 300 bytes later | 40.3% | 34.0% |
| Renew in the last half of an entry's life | 40.1% | 36.2% |
| No bound | 32.5% | 16.9% |

No policy gains in both, so only the size changed. The ring is now a log of 256 KiB segments. Above 4 MiB of requests and buffers, it drops its oldest segments
at three times that rate, down to its old size. The price is that a busy leaf holds about 100 MiB in place of 70.
