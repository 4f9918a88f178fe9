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

## Pipelines

With a goroutine for each request, `dense` reached 1.75M of 2M reads/s on 10 cores, hundreds of milliseconds late
(handoff-latency.md). Multiplexed sessions now use `client.Pipeline` (client-speed.md). The rows are `jobs` at `dense` with
`--keys 2000000 --warmup 3s --duration 6s` on an otherwise idle machine. Each is one run, and the first four were profiled. The members changed between some
rows, so the generator's cores are better evidence than the latencies.

| Step | Reads/s | Generator, cores | Lateness p99, ms | Handoff p99, ms | Steal, s |
|---|---|---|---|---|---|
| Reads and updates on 4 pipelines, polled every 0.25 ms, with up to 16,384 calls in flight on each | 1.70M | 6.7 | 901 | 162 | 12 |
| Polled every 0.5 ms | 2.00M | 6.2 | 45 | 83 | 25 |
| 8 pipelines of 2,048 calls; prefetching; no allocation for key names; staggered growth of the ledger (changed together) | 2.02M | 7.2 | 3.4 | 23 | 4 |
| Handoffs on a pipeline of their own | 2.02M | 6.2 | 3.8 | 18 | 9 |
| The ledger's slots prefetched at the check; only busy links polled | 2.02M | 5.9 | 3.3 | 42 | 6 |
| **Job starts and steps on the pipelines** | 2.02M | 4.9 | 2.2 | 17 | 2 |
| The same with `--connections 1`, which is not the scale's | 2.02M | 4.3 | 1.2 | 12 | 1 |

The chosen design's other two runs had 21 and 46 s of steal, 4.8 and 4.6 cores, and a handoff p99 of 21 and 228 ms. `zipf` took 4.7 cores, with a handoff
p99 of 18 ms at 2 s of steal and 38 ms at 27 s. Three runs with 122 to 290 s of steal, one of them `zipf` with the chosen design, did not sustain the rates.

- Wrong guess: more calls in flight would absorb a stall. With 16,384, a pipeline that fell behind stayed behind, probably
  because its calls no longer fit the CPU cache.
- Wrong guess: a ledger slot could be prefetched when its call starts. The probe still took 5% of the profile, and 1% once the
  prefetch directly preceded the check.
- A rank of a burst cost about 145 µs on a goroutine, 40% of it in the scheduler. A job of 4,000 ranks thus took 0.6 s of CPU time at once.
- No clear gain: pipelines without a locked thread (4.6 cores, with the same latencies).
- The closed loop of `saturate` went from 2.95M to 3.4M reads/s with the first pipelines, to 5.4M with prefetching here and in the
  brokers, and to 6.1M with a pipeline for each broker. It leaves 8 cores idle at 4,096 calls in flight, and reaches 7.6M at 16,384.
  A key then costs 1.5 µs in a broker, 0.9 in the members and 1.0 in the generator, so 32 cores could reach about 9.5M.
- `dense` keeps 4 connections a broker, although one would let all of a pipeline's requests to a broker share a write.

## Open

- The aims of 4 cores and a lateness p99 of 1 ms are missed. A quarter of the generator's time was socket reads and writes when last profiled.
- The ledger's growth takes 5 to 7% of the generator's time in a short run of `zipf`.
- `exchange` still starts a goroutine for each rank.

## etcd

etcd is a module of its own, whose binary is also the server, so `go.mod` alone fixes its version. Its tuning is
[below](#drivers-of-the-peers), and was chosen by reasoning, not by a sweep. Its barrier counts arrivals in a key's version, since
counting keys under a prefix would cost each arrival time in proportion to the job's size. The checker found no
violation in etcd, a killed leader included, which is evidence that it has no false positives.

## Definitions of the workloads

These are the exact definitions in release 0.9.0. [docs/benchmarks.md](../docs/benchmarks.md) shows how to run them.

- A request fails unsent if 100,000 requests of its stream or pipeline are in flight.
- Rates count completions inside the measured time. Latencies and failures count by the scheduled time. The warm-up is in no figure but the checks, the failure counts and the timeline.
- The reads of handoffs, barriers and deletions come on top of `--read-rate`. Value sizes are log-normal from 20 B to 1 KiB. The load writes 4,096 keys to a commit.
- The timeline's quantiles are accurate to 4%, and those of the nodes' histograms are the upper bounds of buckets. With several generators, its steal time is the greatest of any machine.
- With `--reuse-keys`, the schedule also depends on the store's version, so that cold keys are not cached from the earlier run.
- With several generators, generator 0 writes in `storm` and a barrier passes its token, so a handoff includes that barrier. `member_fetch_ratio` then takes `--fanout` as the number of brokers that connect to members.

The fan-out is the square root of the broker count and at least 64, so up to 64 brokers connect directly to members. `lag`, `storm`, `restart`, `failover`, `start-faults`, `degraded`, `noisy` and `cold` need
relays: with 64 brokers or fewer, their fan-out is the square root of the broker count, rounded up.

### What is checked

| Answer | Check |
|---|---|
| Snapshot | At least as new as everything that the session wrote, read or was handed. The generator tracks that itself, not through the client's token. All keys of a read have one snapshot |
| Value | Byte for byte a value that was written to that key, and exactly the last write at or before the snapshot, with that write's version |
| Presence | A key is read only when it must be present, or must be absent: never written, or deleted with its job |
| Latest read | Its snapshot also covers all that another, random session had seen |
| Commit | Its version is above the session's. A write is visible only at the version that was acknowledged, and never after an error that means "not applied" |
| Barrier | Each rank's token covers the writes that all of the generator's ranks made before they arrived |
| Address exchange | A rank's token also covers the write of each address that it reads. An allgather returns every caller's bytes, in order |
| Listing | Exactly the expected keys, in order, each checked as above |

A job's spans are freed when it is deleted, so the generator's memory is flat in `soak`. In `zipf` and `saturate` it
grows by 30 to 130 B for each distinct version of a key that is written or read.

### How the generator calls the client

| Sessions | Calls |
|---|---|
| Each has its own connection (`small`, `local`, `full`) | All are blocking calls of `Session`, on a goroutine for each request in flight |
| Many share a connection (`dense`, `wide`, `--connections N`) | Reads, state updates, handoffs, job starts and steps, and the closed loop of `saturate` use `client.Pipeline`. Job deletions, the handoffs of `saturate` and the workloads' own requests are blocking calls |

- An open loop has one pipeline for each 60,000 reads and updates a second, and a closed loop has one for each 2 cores. Each pipeline serves the sessions of some of the brokers.
- In an open loop, a pipeline starts the due calls and collects the answers every 0.5 ms, so requests reach a broker in small batches.
  Handoffs have their own pipeline, which does so every 0.1 ms. These waits count in the latencies.
- Unanswered calls never delay the start of another, so a slow store shows as latency and not as lateness.
- Pipelines open their own connections, so a broker has three times as many as `--connections`.

### `jobs`

This is the default workload. It imitates a cluster on which jobs start, exchange state and end.
The sessions are divided into jobs. Their sizes have a Pareto distribution with shape 1, from 4 ranks up to the least of
4,096, a quarter of the sessions and a tenth of the commit rate. A job puts 1 to 64 consecutive ranks on each broker.
Each rank has an address and four state keys. A job's successor starts on the same sessions before the job is deleted.

| Commits | Traffic |
|---|---|
| 25% | Handoffs to a peer on another broker: half create a key, half overwrite a state key |
| 60% | Updates of 1 to 4 of a rank's state keys. One in 1,000 overwrites a hot key instead |
| 10% | Job starts: all ranks publish their five keys at once, meet at a barrier and read a neighbor's address. Then the previous job's prefix is deleted, and another broker is checked for its absence |
| 5% | Job steps: all ranks update their state at once, meet at a barrier and read a neighbor's state |

| Reads | Keys |
|---|---|
| 60% | Peers' keys: half addresses, half state. Three requests of four stay within the 16 nearest ranks |
| 20% | 16 hot keys that all jobs share |
| 10% | Absent keys, uniform over the store |
| 10% | Cold keys, uniform over the store |

### Other workloads

| Workload | Traffic | Phases | Own figures |
|---|---|---|---|
| `zipf` | The same rates over the loaded keys, with a scrambled Zipf 0.99 distribution for both reads and writes. A quarter of the commits are handoffs, and the rest update 1 to 4 keys | | |
| `exchange` | One very large job exchanges addresses and is deleted, beside `jobs` | `exchange`, `between_exchanges`\* | `exchange_s` |
| `restart-job` | That job starts again on new connections after a rank dies, beside `jobs` | `first_start`\*, `exchange`, `between_exchanges`\* | `exchange_s` |
| `ensemble` | `--job-rate` short jobs a second (2,000, or 100 at `small`), in bursts of up to 50 ms of that rate. A job has 4 to 64 ranks, 15 on average. They exchange addresses in `--exchange-mode`, each rank reading up to 16 peers or calling allgather itself. The job is then deleted. 100 handoffs a second run beside it | | `job_start_p50_ms`, `job_start_p99_ms`: from the schedule until the last rank has read. `job_lateness_p99_ms`: until its first call. `job_starts_per_s` |
| `scheduler` | A queue of 100,000 jobs, competing workers, archives, an event log and locks | One for each operation | `operation_p50_ms`, `operation_p99_ms`, `operations_per_s` |
| `saturate` | Closed loop, a quarter of `--duration` (40 s) each: commits of one uniformly random key; the reads of `jobs`; the same as Latest reads; then 1,024 single-key reads of hot keys in flight on one connection. 100 handoffs a second run beside the first three. A phase ends when every follower has caught up, so that time lowers its rate | `commits`, `reads`, `latest_reads`\*, `cached_reads`\* | `commits_per_s`, `reads_per_s` and `latest_reads_per_s` of their phases, `cached_read_cpu_s_per_million` |
| `lag` | `jobs` without delay, with `--hop-delay` of announcement delay, then of link delay: a third of the duration each. Brokers restart in between. Then one relay is stopped for 5 s, behind the same link delay | `no_delay`\*, `announce_delay`, `link_delay`, `relay_paused`, `relay_resumed` | `recovery_s` |
| `storm` | Twice a second, or every 4 ms times the broker count if that is longer, one commit writes new keys and a 4 MiB value. Every broker at once reads 16 of the keys, lists 256 others, and reads the value. A round is one handoff. Four rounds with one reader come first | `one_broker`\*, `all_brokers` | `member_fetch_count`, `member_fetch_ratio` |
| `restart` | 10,000 sessions cache a key each, behind `--hop-delay` of link delay. All brokers but the writer's are killed, or paused, and the keys are overwritten. The sessions read with the new token, and the brokers return. A handoff runs from the return to one session's answer. Both happen once for each 10 s of `--duration` | `restarted`, `resumed` | `recovery_s` |
| `failover` | `jobs`, while the leader, then a follower, then a relay is killed and restarted, a seventh of the duration apart. A kill waits until all members have caught up | `steady`, `leader_killed`, `leader_restarted`, and the same for `follower` and `relay` | `recovery_s` |
| `start-faults` | `exchange`, with four failures after each exchange, or those of `--phases`. The leader is killed, and then a top-level relay and its children restart, each at a random time before an exchange's release. Then all brokers restart, and then all nodes | `exchange`, `leader_crash`\*, `rack_restart`\*, `brokers_restart`\*, `cluster_restart`\* | `fault_cost_s` of each phase: what the failure added to the exchange, or the time from the kill (from a majority's replay in `cluster_restart`) until a session on every broker has made a handoff |
| `cold` | All brokers restart. The sessions connect and write their first keys, and `jobs` runs for 30 s without a warm-up. With `--endpoints`, restart the brokers yourself and pass `--reuse-keys` | `start` (5 s), `after_start` (10 s), `steady` | Ratios to `steady` |
| `watch` | `jobs`, and a tenth more commits to 512 keys that are each watched on another broker. Halfway, `--watches` idle watches start (100,000: half keys, half prefixes). Not for etcd | `before`, `idle_watches` | `watch_p50_ms`, `watch_p99_ms`: from a commit's scheduled start until the watcher has its value |
| `lease` | `jobs`. Halfway, `--leases` leases (250,000) with `--lease-ttl` (10 s) are granted, each with a key. A lease that may have been lost is a failure. Not for etcd | `before`, `live_leases` | |
| `soak` | `jobs` for 30 minutes | one for each 10 s | |

\* Not in the top-level latencies, rates and CPU figures.

The relay that `lag` and `failover` stop has children but no sessions, which could only wait for its return.

### `exchange` and `restart-job`

```sh
rootcast-bench run --workload exchange --scale dense --exchange-mode fence --ranks 1000000
# Each of 62 leaves under one relay reads all addresses. Add --commit-rate 1 --read-rate 0 to run it alone.
rootcast-bench run --workload exchange --scale dense --brokers 188 --exchange-placement relay --exchange-reads all
```

The large job has `--ranks` ranks, by default 80% of the sessions, which are on the brokers in turn. Each publishes an address of 256 B.
An exchange runs once for each 5 s of `--duration`, with 1 s in between and 6 times `--timeout`. `jobs` runs at the full rates on 20% of the sessions.

| `--exchange-mode` | Calls | With a store that lacks the call |
|---|---|---|
| `put` (default) | Each rank commits its address, waits at a barrier, and reads | |
| `fence` | Each rank passes its address to a fence, and reads | A commit and then a barrier |
| `allgather` | Each of `--allgather-callers` (1) callers on a broker passes the addresses of an equal share of the ranks, and gets all | A put, a barrier and a listing. The keys remain until the job is deleted |

Rootcast's peers have neither call. `notes` names each emulation that a run used.
With `--exchange-reads sparse` (default), each rank reads 16 random peers, and one rank on each broker also reads one address of every broker.
With `all`, that one rank lists every address, and the others read nothing.

In `restart-job`, all ranks but a dead one wait at a barrier. Then their connections are closed, and the clock starts: the ranks connect again
with new sessions and exchange addresses under a new prefix, while the old prefix is deleted. No rank may pass the dead rank's barrier.

The ranks run in `--rank-processes` processes of their own: by default one for each 12,500 ranks, up to the number of brokers or cores. Each collects garbage just before an exchange.
A rank with its own connection makes blocking calls on a goroutine that already exists. Ranks that share connections use a pipeline, with as many calls in flight as the client allows blocking ones.
Those processes run under `SCHED_IDLE`, because real ranks take no cores from members or other jobs. Their calls are in no latency or rate, so **the top-level
latencies and lateness are those of the other jobs during the exchanges.** With a peer as the target, the ranks run in the generator's process.

| Field | Meaning |
|---|---|
| `exchange_s`, `exchange_max_s` | Median and longest exchange, to the end of both the reads and the deletion. An exchange with a failed call is infinite |
| `exchange_started_s` | Median time at which the last rank made its first call: the ranks' lateness, and in `restart-job` the time to connect |
| `exchange_published_s`, `exchange_released_s`, `exchange_read_s` | The same for the end of each step. A fence has no time of publication, and an allgather has only the last |
| `exchange_completed_s` | When the first rank was released, so the time of the writes and the barrier without any read |
| `exchange_deletion_s` | Median duration of the deletion alone |
| `rank_failed_count`, `other_jobs_failed_count` | The large job's failed calls, and those that other jobs scheduled during an exchange |
| `rank_cpu_cores` | Mean cores of the rank processes during the exchanges |

### `scheduler`

```sh
rootcast-bench run --workload scheduler --scale local
rootcast-bench run --workload scheduler --scale local --phases events --commit-rate 100000 --duration 1m
```

This workload measures the operations of a job scheduler, each for `--duration` (10 s) and from one generator. `--phases` selects them.
Each phase has its own `operation_p50_ms`, `operation_p99_ms` and `operations_per_s`.

| Phase | Load | Check |
|---|---|---|
| `count`, `newest`, `head` | 5 times a second, a random client counts a queue of `--queue-length` (100,000) jobs, or reads its last 20 or its first | The exact count, keys and values |
| `claim` | `--workers` (200) workers each repeatedly move the first job out of the queue, until it is empty. `conflicts_per_operation` counts their failed commits | Each job left the queue in order, to exactly one worker, at the version that the worker was told |
| `archive` | At 5% of `--commit-rate`, a job's 8 keys are written, and moved to another prefix while another client adds a key | No key is lost, and the added key moved exactly if it was written first |
| `events` | Events of 64 B are appended at `--commit-rate`. One follower reads them at once (`watch_p99_ms`). Another stalls from the first event until the last is written | Both read each event once, in commit order |
| `lock_few`, `lock_many` | 4, and `--contenders` (1,000), contenders each repeatedly acquire one lock, hold it for 0.1 ms and release it | One holder at a time, and growing fencing tokens |

Claims and locks are closed loops, since the number of competitors defines them, and have 6 times `--timeout`.
`notes` names each emulation that a run used.

| Operation | Rootcast | etcd |
|---|---|---|
| Count | `Count` | A range request for the count |
| Newest 20; head | `List` with a limit | A sorted or limited range request |
| Claim | A move of one key, and a read of it | A range, and nested transactions that move the first of its keys that remains |
| Archive | A move | A range, and a transaction that compares the whole prefix |
| Event log | Sequential puts, and `FollowSequence` | Puts, and a watch from a revision |
| Lock | `Lock` | `concurrency.Mutex` |

### `degraded`

```sh
go run -tags mutation ./cmd/rootcast-bench run --workload degraded --scale local --phases leader,relay_cpu
```

This workload measures how much one slow machine delays everyone else. It runs `jobs` through a proxy on every link. After the phase `healthy`, each slowdown lasts `--duration` (15 s), with the same time
in between. A slowdown is named `ROLE_KIND`, and `--phases` takes names, roles and kinds. The proxies run in the generator, and count in its CPU time.

| Role | Node, chosen when the slowdown starts |
|---|---|
| `relay`, `follower` | The one with the most children. The first broker is never slowed, since the generator's control session uses it |
| `leader` | The leader |
| `followers` | The two followers with the most children. It needs `--members 5` |

| Kind | Slowdown |
|---|---|
| `delay` | 20 ms added to all that the node sends to other nodes |
| `cpu` | The process is stopped for 30 ms in every 40 |
| `bandwidth` | The node's output shares one queue, capped at 90% of its rate in the previous phase |
| `sync` | A member's disk writes are delayed so that a log sync takes about ten times as long. It needs nodes built with `-tags mutation`. Otherwise it is skipped, and `notes` says so |

Each slowdown has four phases: `NAME_onset` (its first 3 s), `NAME` (the other 12 s), `NAME_recovery` (the next 10 s) and `NAME_after` (5 s).
Each has its ratios to `healthy`, and only `NAME` is in the top-level latencies. Requests of the sessions on a slowed relay are in
`slowed_sessions` and `failed_count`, and in no other latency or the timeline.

### `noisy`

This workload measures how much one heavy user delays other jobs. First `jobs` runs alone. It then runs beside each activity of the heavy user for
`--duration` (15 s), and after each for two thirds of that time, as the phase `NAME_recovery`.
Finally each activity runs without `jobs`, as `NAME_alone`. `--phases` selects activities.

| Activity | The heavy user |
|---|---|
| `values` | Writes 16 MiB values on 4 connections |
| `batches` | Commits the same 100,000 keys, with values of 20 B, on `--heavy-connections` (200) |
| `scans` | Lists the loaded keys on 4 connections, 4,096 keys at a time |
| `storm` | Runs the rounds of `storm`, on its schedule |
| `commits` | Keeps `--concurrency` (2,048) single puts in flight, as a second Unix user. `--heavy-placement` is `all` brokers, `one`, or `apart`: a half that has no other jobs. It does not run with `--endpoints` or on a peer |

The heavy user's rate and failures are in the phase's `heavy_user`, not in the other figures. `heavy_rate_ratio` is its rate over its rate alone.
Generator 0 is the heavy user, and all generators read in its storm. It has connections of its own, and except in `commits` the same Unix user as the other jobs.

## Drivers of the peers

### Calls of etcd

| | |
|---|---|
| Cluster | `--members` servers on loopback, with fsync, mutual TLS and default timeouts. `--member-arg` passes flags |
| Tuning | `GOGC=400`; gRPC on a port of its own; a 64 GiB quota, 8 MiB requests and 10,000 operations a transaction; compaction after 5 minutes |
| Connections | All sessions share 8 clients, each of which balances over all members |
| Calls | Blocking, since etcd's client has no other kind. gRPC batches the frames of concurrent calls into shared writes |
| Reads | Serializable, and repeated until the revision covers the session and the token. Latest reads and listings are linearizable. Several keys are one transaction |
| Commits | One put, or one transaction. "Too many requests" and "no leader" are retried until the timeout. A write that a killed member loses fails, since etcd cannot deduplicate a retry |
| Barriers | One put for each arrival, counted by the key's version, and a watch for the release |
| Not supported | `lag`, `restart`, `start-faults`, `degraded`, `cold` and the relay phases of `failover`, which need brokers; `values` and `batches` of `noisy`, which exceed its limits; `--endpoints`; the member counters, which are 0 |

### Calls of Valkey

| | |
|---|---|
| Cluster | A primary and `--members` − 1 replicas on loopback, all with `appendfsync always`, and mutual TLS 1.3 with Rootcast's certificates. `--member-arg` passes flags |
| Tuning | The primary has an I/O thread for each 4 cores, up to 8. `hz 500`, no snapshots, and no limit on a replica's buffer. Rewrites of the log stay on and dominate p99, so also run with `--member-arg=--auto-aof-rewrite-percentage --member-arg=0` |
| Client | valkey-go. It pipelines all sessions' reads on a few connections, without its cache |
| Reads | One `MGET` at the primary, of the keys and of the version. That also serves token reads and Latest reads |
| Commits | All waiting commits share one `MULTI` with one `MSET`, and `WAITAOF` for the primary and enough replicas for a majority. A `WAIT` and a short timeout make the replicas report at once. One batch is in flight, or several under a backlog |
| Versions | One `INCRBY` for each batch. Each value has 8 more bytes, from which the generator finds its version, once its batch is durable |
| Deletions and listings | `UNLINK` or `MGET` of a job's keys, which the generator remembers |
| Barriers | `INCR` for each arrival, which does not wait for replicas, and `PUBLISH` to one subscription that all sessions share |
| Not supported | Workloads that need brokers or a failover, `watch`, `lease`, `scheduler` and `scans` of `noisy`; `--endpoints`, profiles and the member counters |
