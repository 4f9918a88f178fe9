# Runs at full scale

[docs/scale.md](../docs/scale.md) has the cluster and the current results. Its hosts are shared: within the first five-minute run, handoff p50
moved between 20 and 83 ms with no change of code or load. So latencies of separate runs rank nothing, and CPU time and bytes do.

## The first series

At the first release, handoff p50 and p99 were 42 and 549 ms in `jobs`, grouped. `zipf` had a p99 of 1.9 to 4.6 s and timeouts, `exchange` took 6.3 s, and twice the peak was not sustained.

Start-up, TLS handshakes, fan-out and the brokers were not the problem. The members are.

- **Garbage collection makes the tail.** A member collects every 11 to 15 s, and marks 11M objects for 0.4 to 3 s, depending on its
  host. In execution traces the leader's apply worker was busy 75% of the time, and 90% or more during marking, when the Raft loop also
  stopped idling. Each collection therefore builds a backlog of 0.2 to 3 s. It is worst just after a start, while the heap grows into
  untouched pages.
- **A follower's backlog delays its relays' token reads.** They leave only after 1.5 s. In `zipf` the members serve about 2M keys a
  second and are saturated. Relays then move between lagging members, and reads time out.
- **The leader allocates 330 MB/s.** Tree nodes are 39% of that, and five copies of each batch 38%.

### Changes

| Change | Evidence |
|---|---|
| A broker does not forward the retry of an open commit | See below. Afterwards, twice the peak rates built a backlog of seconds with no failure. The run that collapsed was not repeated |
| Relays prefer any member to the leader | In `jobs` the leader's output fell from 91 to 76 MB/s. In `zipf`, alternating, p99 was 4.6 and 3.6 s with it and 6.8 and 4.5 s without, and both had timeouts. No gain in latency is shown beyond the noise |
| Leaves filter announcements, which come every 100 ms | [fingerprint-filter.md](fingerprint-filter.md) |
| A shard reuses its batch buffer | Its growth was 17% of the leader's allocation. Not measured by itself |

### Congestion collapse

With `GOMAXPROCS=5` on the members, the leader fell 2 s behind, which is a client's first attempt timeout. Each retry was replicated
again, because deduplication happens at apply. The leader's input rose from 21 to 74 MB/s, completed commits fell from 40,000 to between 9,000
and 17,000 a second, and it stayed so to the end of the run: 740,000 calls failed.

Joining retries at the leader would still have cost its input. So a broker forwards a commit with a timeout of at least 15 s, and a retry
takes over that call. A closed link or a new leader fails the call, and the next retry is forwarded. A silent link to the leader now closes
after 2 s, so that such a retry waits no longer than before.

### Wrong guesses

- **Fewer processors would keep idle mark workers away from the network.** With 5 of 8, marking on the leader took up to 3.8 s and ran on
  assists. That is the run above.
- **A second run with `--reuse-keys` repeats the first.** It had the same schedule, found its cold keys in the relays' caches, and cut
  the members' reads from 500,000 to 130,000 a second. The schedule now depends on the store's version, and that run was discarded.
- **Links would carry 100 MB/s.** The leader sent 230 MB/s during the bulk load. Two followers still ended it 10M and 15M keys behind.

## The second series

With the tree off the Go heap, the members use 2.1 to 2.4 of their 8 cores at peak, and no backlog of apply was seen outside bursts. The network is now the limit.

| Change | Evidence by itself |
|---|---|
| [Hedged reads, and leaving a lagging follower](lagging-members.md) | None: the run without hedges was lost to a fault in the scripts. Reads resumed within 1.1 s of every fault |
| [No shared fetches of contended keys](read-path.md) | 11% fewer keys from the members in `zipf` |
| [Send windows](send-windows.md) | `exchange` on 32 machines: 4.8 s to 3.5 s; other jobs' p50 549 to 87 ms |
| [Coalesced writes](packet-rate.md) | Handoff p50 on 32 machines: 30 to 40 ms, down to 23 to 29 ms |

- **A handoff takes the least number of round trips,** five when spread: 17.8 ms when idle. At peak each takes two to three times as long. A broker's machine then passes 24,000 packets a second through its tunnel, and the leader 39,000.
- **The miss path is cheap.** A follower spent 0.9 cores on 450,000 keys/s in `zipf`, nearly all in the tree's cache misses, and a relay 0.3 cores on 31,000. Neither was changed further.
- **The barrier of `exchange` was never slow.** The release now follows the last commit by 0.3 s. The earlier seconds were stragglers: in the one exchange that was sampled, a single machine's commits.

### Wrong guesses and mistakes

- **The members' CPU saturates in `zipf`.** With the first two changes above and 5M keys, four followers served it with 2.6 to 3.1 cores each.
- **Coalescing would carry over to full scale.** Grouped p50 there was 42 ms in one run and 27 to 44 ms by machine in another, no better than the first release's median. The hosts' noise is as large as the gain.
- **A faster move to another member would fix the cut-off minority.** Reads recovered, but the longest handoff rose from 1.9 to 4.0 s, and a plain handover of leadership caused 4.6 s. Two causes are possible, and were not
  separated. The new leader kept its relays' reads for up to 8 s, which is now fixed. And a send window does not grow while the latency is high, even if other traffic causes that latency: at 200 ms, 64 least windows carry only the peak rate.
- **The bulk load would take 130 s again.** A limit of 260 s in the scripts killed it at 48.1M keys; the leader sent 147 MB/s, against 230 MB/s before. The killed generators' arrivals stayed in their barrier, and put the next two runs out of step. A first run of `zipf` was lost to another limit of the scripts.
- **250 machines could be had at the end.** A cluster of 255 failed to start, and the power-loss test was planned for the same cluster.

## A leader test that hit a follower

A run on 37 machines was to measure `0b5a89b`: transfer leadership to one member at peak, then partition that member and cut its power. The transfer was refused, because the member was behind.
The faults were scheduled by member, not by role, so they hit a follower. No time remained for a second run, or for another attempt at 250 machines. [docs/scale.md](../docs/scale.md#a-follower-loses-power) has the figures.

- **The first 10 s were the worst,** with a longest handoff of 7.8 s and no election. The warm-up was only 4 s and the refused transfer fell in that interval; the two causes were not separated.
- **Latency rose while the follower was down or recovering:** handoff p50 went from 74 to 262 ms, nearly all of it in commits. It was not profiled. Two of the three other followers had 0.4 and 1.0 cores of steal time.
- **Next time,** warm up for longer, transfer without naming a member, and select the member to fail by its role at that moment.

## Open, in order of expected gain

1. `exchange` still misses its goals: see [exchange.md](exchange.md#open).
2. The leader sends each entry four times, which bounds the publishing of `exchange` and the bulk load. Followers could forward entries to each other.
3. A member holds two trees while it installs a checkpoint.
4. Run load on 250 machines, and a power loss of the leader that drops unsynced writes.
