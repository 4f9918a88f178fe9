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
