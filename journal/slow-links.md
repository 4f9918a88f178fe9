# Slow links

## Problem

Six scenarios failed on links of 150 to 800 kB/s, or with syncs of 4.5 s. They had two causes. Queues were bounded in bytes: 2 MiB of fragments, or one forwarded
frame of up to 32 MiB. And timeouts assumed a rate: 320 KiB/s for a ping, 10 s for a forward, 30 s for a chunk, 3 s for an arrival.
Earlier fixes changed one timeout or made the leader step down, and [were](bugs/slow-leader-link-keeps-leadership.md) [undone](bugs/slow-leader-abandons-handover.md).

## Sizing fragments

| Option | Verdict |
|---|---|
| Constants: fragments of 32 KiB, 64 KiB uncommitted, longer timeouts | A prototype passed five scenarios. It allows 64 KiB for each sync on every network, and detects a dead link later |
| 100 ms of the measured commit rate | Rejected on paper. That rate includes the sync, so at 200 ms a sync a commit of 1 MiB would take many rounds on a fast link. A follower has no such measure |
| 100 ms of the link's rate, from a ping behind each fragment | **Chosen.** A pong needs no disk, release 0.8.0 answers it, and one `flow.Pacer` serves appends and forwards |

## Each change, and what it fixes

| Change | Effect |
|---|---|
| The leader's fragments follow the window | At 150 kB/s, a small commit passes one of 1.2 MB at once. All writes stopped for over 60 s before |
| Forwards in fragments | A barrier beside four writers of 2 MB at 600 kB/s completes within 2 s, and timed out at 20 s |
| A link fails only after 1.7 s without a pong or a report of progress | That is the former timeout of an idle link, and now also holds behind a large frame. The second connection and `retryState` are gone |
| A forward is lost only with a link or a term | 1.2 MB at 150 kB/s commits in 8 s |
| A chunk's timeout pauses while the link is backlogged | A checkpoint arrives at 25 kB/s in the simulation |
| A retry takes over the member's copy, and every hop waits 2 s for it | 3 MB at 150 kB/s crosses the link once. Before, each attempt timed out after 15 s and sent a copy |
| A parent reports the parts of a broker's frame | An upload at 30 kB/s keeps its link in the simulation. Without the report, it is closed as stalled |
| A third connection for large commits | Listings succeed below a relay with 200 kB/s, and the leaf does not move |
| An arrival waits until its call's deadline | At 4.5 s a sync, the scenario took 17 to 35 s (12 runs) |
| A hold whose call was late uses calls of 12 s | 13 to 31 s (20 runs). With calls of 6 s, only a third of the entries are in time |

## The slow leader

With a short queue the handover succeeds, so it also succeeds where [all links are equally slow](bugs/equal-slow-links-time-out-commit.md), and restarts the commit there.
No echo can tell these cases apart, so the successor measures its own links with 32 KiB of padding, and must be four times faster.
At 800 kB/s the slow leader leaves after about 6 s, most of which drain its last fast window. With 400 kB/s on every link, the leader stays, and 2 MB takes 5.15 s, against 5.09 s on release 0.8.0.

## Wrong guesses

- **That a handover can start while the last fast window drains.** It was abandoned, and its backoff then kept the slow leader for 20 s. The leader now waits for that window.
- **That a fast link makes a successor.** One with a [hung disk](bugs/step-down-with-hung-successor-stops-writes.md) passed the measurement, and the handover refused the commit in progress. It must also acknowledge entries.
- **Two fragments in a window.** With a round trip of 300 ms they used 52% of the link. A fragment is now 50 ms of the rate, however many fit.
- **Acknowledgments as progress** (on paper). A connection that loses only its pongs would stay open with a full window. The dialer pings regardless, and a receiver of pings reports nothing.

Changes in timing moved `TestFollowersCatchUpWithSpareBandwidth` to a schedule in which the leader handed over 0.9 s after a catch-up, because the followers' scores still
included it. The catch-up now counts for as long as a score remembers it.

## Cost

Three alternating runs on 32 cores, of the commits before and after the member's part. The median, and the range.

```sh
rootcast-bench run --workload saturate --scale local --keys 200000 --warmup 1s --duration 24s
rootcast-bench run --workload noisy --scale local --keys 500000 --warmup 3s --duration 10s --phases values,batches
```

| | Before | After |
|---|---|---|
| `saturate`, thousands of commits a second | 235 (227 to 246) | 227 (223 to 248) |
| Beside 16 MiB values: handoff p50, ms | 7.5 (7.4 to 7.8) | 8.1 (7.6 to 8.8) |
| Their p99 | 19 (19 to 26) | 18 (17 to 25) |
| Values a second, beside other jobs | 9.1 (7.4 to 9.2) | 9.0 (9.0 to 9.2) |
| Values a second, alone | 13.5 (12.9 to 14.5) | 13.4 (12.9 to 14.2) |
| Beside batches: handoff p99, ms | 98 (89 to 293) | 92 (84 to 109) |
| One Redis `SET` of 16 MiB on `rootcast dev`, ms | 158 (150 to 159) | 159 (155 to 165) |
| The same after 1.5 s of idleness | 156 (146 to 162) | 161 (146 to 165) |
| One of 256 KiB | 4.3 (4.2 to 4.8) | 4.7 (4.6 to 5.4) |
| The same after idleness | 5.4 (5.2 to 5.7) | 6.7 (6.3 to 6.9) |

Only the last row is outside the noise: the first window has 64 KiB, so the commit takes a second sync. The two slower runs of `saturate` after the change had the most steal time.

## Limits

- A link that slows down within a second of a large commit drains up to 2.5 MiB first, and writes wait for that unless the leader steps down.
- A connection that is slow by itself, on a healthy path, is no longer replaced.
- A follower with a fast link and a hung disk counts in the leader's window, until Raft stops sending to it.
- Below feature level 7, a forward is one frame, and no rates are compared.
- Commits that approach an arrival's 10 s still starve barriers.
