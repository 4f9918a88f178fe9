# The load generator

## Problem

At `dense` one process must start 40,000 commits and 400,000 read requests a second on schedule, check 2M answers a
second exactly, and leave the cores to the cluster. The same checks must work across generators on different machines.

All figures below are single short runs on a 32-core virtual machine that was **shared with other builds and tests**
(load average 15 to 235). They rank the options. They are not results.

## Checking a value exactly

A read at snapshot S must show the last write at or before S. The write may not be acknowledged yet, and may belong to
another generator.

| Option | Verdict |
|---|---|
| Log every answer and check at the end | Not built: 32 B for 2M answers a second is 115 GB in a 30-minute soak |
| Count each key's writes in flight, and queue a read until they resolve | Not built: the hottest Zipf key takes thousands of writes a second, so it always has one in flight. It also knows nothing of other generators |
| Spans | Chosen |

A read states "write W was current in [modified version, S]". An acknowledgement states "write W was current in [V, V]".
The history is right exactly if a key's spans with different starts are disjoint and every span is acknowledged in the
end. Overlap is symmetric, so there is no queue: the later of the two facts finds the conflict. Merging generators is
adding their spans to one ledger. A property test compares it with a table of snapshots, in random order.

Absence has no modified version, so it does not fit a span. The workloads avoid the question instead: a job's keys are
read only between its start barrier and its deletion, and the deletion waits for the job's requests. The cost is that
the benchmark never races a read with a creation or a deletion. The history checker of the fault tests does.

## Keeping the offered load open

A session that sits in a barrier or between jobs would take no traffic, so a slow store would get less load. A job's
successor therefore starts before the job is deleted, and requests always find a running job. The gap after a burst is
proportional to its commits, so heavy-tailed jobs leave the mean rate exact: 40,019 commits/s for 40,000 offered.

The first version had two ways to flatter a store when the generator ran late. It gave a request to the phase in which
it was dispatched, and it dropped the pacer's backlog at the end. Both now go by the scheduled time.

## Throughput

Measured against a throwaway in-process store (a sharded map, about 3 of the cores below), `jobs` at `dense`, 200,000 keys:

| Step | Reads/s of 2M | Lateness p50 | Cores |
|---|---|---|---|
| A goroutine for each request; the ledger as a Go map and a slab | 1.71M | 532 ms | 10.2 |
| Reused workers, most recently idle first; open addressing with the newest span in the slot (changed together) | 2.02M | 0.24 to 0.51 ms | 9.2 to 10.8 |
| One histogram lock for a call, chosen by processor; padded counters; a prefaulted heap (changed together) | 2.02M | 0.24 ms | 8.2 |
| That heap in huge pages | 2.02M | 0.24 ms | 6.6 |

- Wrong guess: a ledger lookup would cost 0.3 µs. It cost 1.7 µs, because a cache miss with its TLB miss takes about
  0.5 µs under nested paging and a Go map takes five. With the inline slot the probe was one miss of 0.63 µs, and with
  huge pages 0.25 µs. Huge pages add 7 s to the start at `dense`.
- Wrong guess: new goroutines would start with a large enough stack. Stack growth took 7% of the CPU with the
  in-process store, and 16% with the real client.
- Pacers sleep with `nanosleep` on locked threads. Handoff p50 against the in-process store, which is nearly all
  lateness, is 0.15 ms. Other streams sleep at least 0.2 ms to save wakeups, and their lateness p50 is 0.24 ms.

## Open

- **Collections show in the tail.** In a 4 s window without one, lateness p99 was 1 to 2.3 ms. In 12 s windows with
  one, which took 100 to 190 ms, it was 18 to 98 ms. Most of the scanned heap was the in-process store's, so the real
  figure is unknown. Two of those collections were paced for the empty heap of startup and ran on assists, so the
  generator now collects once after the setup. That change was not measured.
- **`dense` has not been sustained with the real client.** On the shared machine the generator fell seconds behind at
  1M reads/s, with all 32 of its Ps busy and only 3.4 cores of CPU time, while the kernel had 125 to 184 runnable
  threads. In quieter runs it got no more than 3.7 cores while half of the machine was idle. That kernel boots with
  `sched_vcpu_pack=15`, which may pack waking threads onto few CPUs; this was not confirmed. Repeat it on an idle
  machine, and read the lateness before believing any latency. handoff-latency.md has that repetition.

## etcd

etcd is a module of its own, whose binary is also the server, so `go.mod` alone fixes its version. Its tuning is in
docs/benchmarks.md, and was chosen by reasoning, not by a sweep. Its barrier counts arrivals in a key's version, since
counting keys under a prefix would cost each arrival time in proportion to the job's size. The checker found no
violation in etcd, a killed leader included, which is evidence that it has no false positives.
