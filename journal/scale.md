# The first runs at full scale

[docs/scale.md](../docs/scale.md) has the cluster and the results. Its hosts are shared: within one five-minute run, handoff p50
moved between 20 and 83 ms with no change of code or load. So latencies of separate runs rank nothing, and CPU time and bytes do.

## Where the time goes

Start-up, TLS handshakes, fan-out and the brokers were not the problem. The members are.

- **Garbage collection makes the tail.** A member collects every 11 to 15 s, and marks 11M objects for 0.4 to 3 s, depending on its
  host. In execution traces the leader's apply worker was busy 75% of the time, and 90% or more during marking, when the Raft loop also
  stopped idling. Each collection therefore builds a backlog of 0.2 to 3 s. It is worst just after a start, while the heap grows into
  untouched pages.
- **A follower's backlog delays its relays' token reads.** They leave only after 1.5 s. In `zipf` the members serve about 2M keys a
  second and are saturated. Relays then move between lagging members, and reads time out.
- **The leader allocates 330 MB/s.** Tree nodes are 39% of that, and five copies of each batch 38%.

## Changes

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

## Wrong guesses

- **Fewer processors would keep idle mark workers away from the network.** With 5 of 8, marking on the leader took up to 3.8 s and ran on
  assists. That is the run above.
- **A second run with `--reuse-keys` repeats the first.** It had the same schedule, found its cold keys in the relays' caches, and cut
  the members' reads from 500,000 to 130,000 a second. The schedule now depends on the store's version, and that run was discarded.
- **Links would carry 100 MB/s.** The leader sent 230 MB/s during the bulk load. Two followers still ended it 10M and 15M keys behind.

## Open, in order of expected gain

1. Take the tree's nodes out of the Go heap, or pack leaves into large allocations. Nothing else removes marking from p99.
2. Let a relay send a token read to a current member when its parent is tens of milliseconds behind, and make members shed reads
   before they delay apply.
3. Measure members with 16 or more dedicated cores, and learners for `zipf`.
4. `exchange` spends 2.2 s between its last commit and the release, and 2.3 s on reads. It was not profiled.
5. Run load on 250 one-core machines. In the one attempt a machine never received the programs, so the generators waited for it.
