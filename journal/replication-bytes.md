# Fewer bytes from the leader, or copies between followers

## Problem

The leader sends each entry to four followers. [Release 0.3.0's copies](batch-copies.md) spared it that in a burst, but could hold the store in a slow state, and were
removed. A simulated burst of 200,000 commits then took 2.0 s in place of 0.8 s, because the leader's link of 200 MB/s is full.

## Method

All figures are simulated: `go test ./internal/harness/loadsim -v -run NAME -peak -jobs`, one run with seed 1 unless stated. No variant ran on real machines for this entry.
`-jobs` takes the benchmark's key names and incompressible values. Latencies are other jobs' handoff p50 / p99 in ms. Each option's commit is followed by its revert.
`6176ce8` is on top of `5848750`, and the others on top of `4cd0c5a`.

## Options

| | Plain Raft | S2 (`fc52bcc`) | Copies on a queue (`877a620`) | Copies on a queue, in a burst only (`6176ce8`) |
|---|---|---|---|---|
| Lines added | 0 | 73, and a dependency | 476 | 485, with six frame types |
| Healthy | 17.4 / 23.6 | 17.4 / 23.9 | 17.4 / 23.6 | 17.4 / 23.9 |
| Its leader's output | 67 MB/s | 61 MB/s | 67 MB/s | 67 MB/s |
| Burst | 2.00 s, 32 / 47 | 1.83 s, 31 / 46 | 0.69 s, 37 / 60 | 0.68 s, 36 / 56 |
| After the burst | 17 / 24 | 17 / 24 | **186 / 223**, an election | 17 / 24 |
| Leader's link 10% short, from 3 s on | 17 / 24 | **p50 878**, no handover | **201 / 220** | 17 / 25 |
| 3% short, two followers pause 3 s: catch-up | 2.3 s, 56 / 162 (`5848750`: 2.2 s, 70 / 218) | 2.3 s, 73 / 232 | **Over 10 s, p50 4,410** | 2.9 s, 158 / 305 |
| After the leader stalls beside a lagging follower | 18 / 24 | | 18 / 25, but its lag is 983 ms in place of 254 | 18 / 24 |

The missing handover with S2 was not explained. The link is limited relative to what it carried, so compression should not matter to it.
Plain Raft on top of `45db356` handed over with each of seeds 1 to 4.

At the small scale, `6176ce8` passes the same tests as its base. Both fail `relay-cpu` and `minority-cpu`. That scale hardly ever selects the copies.
With their thresholds removed, the three `TestSchedules` tests of package simulation pass, with 78,577 entries completed from copies and 3,816 appends fetched.

### Fewer bytes

Values and client IDs are 80% of an entry, so no encoding saves more than 20%. `BenchmarkCompressEntry` of `fc52bcc`, on one core of a busy machine, the slower of two runs:

| Codec | Size with 4 commits | 50 (peak) | 500 | Speed with 50 |
|---|---|---|---|---|
| S2 | 94% | 91% | 90% | 520 MB/s |
| S2, better mode | 94% | 90% | 89% | 124 MB/s |
| Zstandard, fastest | 94% | 90% | 89% | 103 MB/s |

At that speed S2 takes 3% of the leader's Raft loop at peak, and 10% in a burst. The simulator does not charge that time. A smaller encoding of commits was not built:
it has the same bound, and would change the log's format.

### Copies that are fetched on a miss

The leader asks for copies once every current follower has 256 KiB unacknowledged. Its replies then send relays through their followers for 100 ms. It names the followers
that get copies, and omits a lagging one. A follower that lacks a copy fetches the append at once, and uses whichever arrives first.

| Burst with | Plain Raft | `6176ce8` |
|---|---|---|
| Links of 200 MB/s | 2.00 s, 32 / 47 | 0.68 s, 36 / 56 |
| The same, and a least window of 128 | 1.93 s, 104 / 142 | |
| The same, and 100 ms from one follower to the others | | 1.14 s, 54 / 95 |
| Members with 1,250 MB/s and 5 µs a packet | 0.68 s, 28 / 45 | 0.54 s, 33 / 55 |
| The same, and a least window of 128 | 0.54 s, 35 / 55 | |

The last four rows changed those values by hand, and had a warm-up of 1 s.

## Wrong guesses

- **That copies alone shorten the burst.** With the relays' least window of 32 it still took 2.11 s. The route has to raise that window to 128.
- **That a route which the leader selects cannot latch.** `877a620` did. The likely loop is that copies of small batches use up the followers' packet rate, their
  acknowledgments come late, and the leader sees a queue. `6176ce8` copies only batches of 4 KiB, and only while the log grows 1.56 times faster than usual, which no constant load
  sustains. The two changes were not measured apart. A long bulk load therefore gets no copies, and that was 0.3.0's largest gain.
- **That every queue is a reason for copies.** Fragments of large values also fill it, and other jobs' p99 beside them went from 31 to 76 ms until the threshold excluded them.

## Choice

Plain Raft, uncompressed. On a link of 10 Gbit/s it is as fast as the copies at the same window. The copies gain 1.3 s in the largest burst only on a link as slow as the
test machines', and cost 485 lines, a further feedback loop and a slower catch-up. `6176ce8` is the place to start if a user has such a link.

## Packed entries

At 160,000 commits/s the leader's 1.9 kB for each commit are four copies of its entry. 1,500 entries of a real run of `jobs` at `dense`, with 187 commits each, had:

| Bytes for each commit | Values | Keys | All else | Total |
|---|---|---|---|---|
| In the log | 354 | 61, of which 41 repeat the start of the previous key | 47 | 462 |
| Packed | 354 | about 20 | about 37 | 411 |

So the bound for any encoding is 23%, or 10% without touching keys, and the leader still sends 1.64 kB to four followers. The packer copies tags, client IDs and key prefixes from
earlier in the same entry. It finds them by the layout of commits, and its output is a plain list of literals and copies, so the unpacker knows no layout and logs are unchanged.
That run had 64 clients; with a client for each commit, 12 of the 51 saved bytes remain. Packing took 0.39 µs a commit and unpacking 0.24 µs, from cold memory on a busy machine, in one run.
S2 above saved 9% at 0.9 µs.

Not built: state that outlasts an entry, such as a table of client IDs for each link. It could save 12 bytes more, and a lost append would invalidate it.
Only a path through a third machine can remove the copies of values, and replication must not wait for one.
