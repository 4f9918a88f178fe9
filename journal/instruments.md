# Instruments for slow handoffs

Two slow periods at full scale could not be explained afterwards. The only histograms were of a whole commit and of the
log's sync, and no record said why a parent or a leader had changed.

## Requests

A request already had a stage, for its timeout message. It now also sums the time in each. Admission reads the clock for
the deadline, so the first stage starts from that reading. A request with one stage then costs one more reading, at its end.
A cached read has no request, and only adds to its user's counters.

`BenchmarkRequest` times the server alone, with the real clock. These are 12 alternating runs on a busy machine, least / median:

| Path | Before, ns | After, ns | Allocations |
|---|---|---|---|
| Cached read | 200 / 320 | 204 / 321 | 0 in both |
| Missed read | 374 / 581 | 443 / 737 | 0 in both |
| Commit | 890 / 1,068 | 917 / 1,129 | 4 in both; 336 B, then 384 B |

The stages are grouped into four, and an empty histogram is not served, because each has 21 series on each of thousands of brokers.
Time in a socket buffer, before the loop reads a frame, is not seen. It shows as the difference between two hops.

## Log entries

Entries enter and leave each stage in order, so a short list of (index, time) marks times all of them with the clock
reading that each flush already has. One measurement at a time, as the credit takes, would count a stall of a thousand entries once.
The queue starts in the inbox, not in the proposer, because a batching leader leaves commits in the inbox.
That costs one reading for each drained group and each forwarded batch.

## Slow nodes

- Echoes do not touch the disk, and a disk that adds 20 ms causes little lag. So the leader also compares the followers' median
  acknowledgments. It keeps 15 samples, because `flow.Median` needs about 100 to move from 1 ms to 20 ms.
- A survey had one sample of each hop, and the margin is only 2 ms. It now keeps the least of three, and so takes at least 150 ms.
- A test found a delayed leaf `silent`: its relay had left the leader during the survey, and sent the leaf's report to the
  closed link. An incomplete survey now probes again each second.
- Brokers are compared hop by hop, with their siblings. Whole paths would name every child of a slow relay.

## Reasons for a new leader

No message carries the reason, so the wire format is unchanged. Each member reports what it saw. The first version let
the successor's vote request replace the previous leader's own reason with `handover`; the test of the reasons found it.

## Thresholds and fields in release 0.9.0

A request counts as slow if it takes at least 100 ms. A broker, or each serving loop of a member, logs at most one slow request of each kind in 5 s.
`suppressed_count` is the number that it has skipped since the previous record. A record names the `user` or the `child` broker, but no key.
Watches, barriers, and waits for a key or only for a version are neither timed nor logged.

The stage `queue` of a log entry omits the wait of staged commits. Entries that enter a stage together count once, and a request counts only in the stages in which it waited.

A latency is *clearly worse* than another if it exceeds 1.5 times the other plus 2 ms.

| `slow_reason` | Meaning |
|---|---|
| `echoes` | For most other followers, it was late in at least 16 more of the last 32 echoes than another member. Check its CPU and network |
| `lag` | Its log is at least 0.5 s behind, and clearly more than the best follower's. Or it is at least 5 s behind, and the leader has synced more |
| `acknowledgments` | The median of 15 of its acknowledgments from the last minute is clearly worse than the best follower's. Check its disk |

In `--json`, a follower also has `slow_peers`, and the leader has `followers`: `name`, `lag_entries`, `lag_seconds` and
`acknowledgment_seconds`. Unless most voters answer as the leader or as followers,
`status` prints what it knows, sets `has_majority` to false, and exits with status 75. It also exits with 75 if no leader is elected within 5 s, or if the leader's
`commit_lag_seconds` is at least 5.

The local broker sends three survey requests, 50 ms apart, to every member of the store. Each passes them down the tree. Each hop reports its shortest round trip.
The survey repeats each second, and ends when all brokers have answered, or after 3 s.

| Field | Meaning |
|---|---|
| `brokers` | Every broker, the worst first: `name`, `state`, `release`, `parent`, `version`, `pending_requests`, and the fields of the next three rows |
| `round_trip_seconds` | The sum of the hops from its member. Each parent times its own hop, so clocks need not agree |
| `hop_seconds`, `sibling_hop_seconds`, `slow` | The round trip from its parent; the median of that parent's children, or of all members' children for a member's only child; whether the first is clearly worse. The text output has a `slow broker` line for each, up to 10 |
| `version_lag` | The sum, over those hops, of the parent's version minus the child's when the answer arrived |
| `release_counts` | By release, the number of `ok` brokers |
| `unsurveyed_members` | By name, why a member did not answer. Its children move to another member within seconds |
