# Ranges and counts

A scheduler listed 100,000 keys to count them or to read the newest 20, which took about 180 ms. A one-level listing of 200 directories
fetched the whole subtree, because its read-ahead grew to a segment although each seek discarded it.

## Design

- **Count.** A subtree's totals are in its own header, and not in its parent's. So a broker fetches the paths to both bounds, and then the roots of the
  subtrees between them. A fetch always returned a whole path, which would make that quadratic in the depth, so a read-ahead of 1 now means the node alone.
  Release 0.8.0 reads that as a size and returns a superset, so a child needs no negotiation. A parent does: see bugs/count-through-old-relay-hangs.md.
  Not built: totals in the parent, which change every root hash, and counting on a member, which no broker could cache or verify.
- **Reverse.** `Collect` reads ahead only in ascending order. The reverse scanner instead names the preceding siblings, by their mean size. It retains its path, so a small cache cannot undo progress.
- **One level.** Each entry earns a leaf of read-ahead, and the path supplies the first. Large directories then cost a path each, and small ones still stream.
- **Limit.** The read-ahead is at most a leaf for each remaining entry.
- **Lock.** Its reverse listing has limit 2, not 1: the same snapshot must show the contender's own key, or a contender whose key was deleted could take the lock.
- **Keys only** is unchanged between nodes. A broker verifies a leaf by its hash, which covers the values of up to 2 KiB.

The first version had no read-ahead at all for a page's first entry. `TestSlowListingEndsItsPagesBeforeTheTimeout` failed: a page that starts between two leaves
needed a second fetch, and an empty page cannot end early. An empty page now reads two leaves ahead.

## Results

One member and its direct leaves on 8 cores, with TLS and the default cache. Times are in ms, from Go. Each cold figure is the first call at a leaf that had not read that prefix.
The queue has 50M keys with values of 8 B. The directories are 200 of 2,000 keys, with values of 48 B. Release 0.8.0 ran afterwards, not alternately, and without the large queue.

| | Cold | Repeated, median of 9 | 0.8.0, cold |
|---|---|---|---|
| Count of 45M keys | 1.11, 0.96, 1.02 | 0.05, 0.04, 0.06 | |
| Newest 20 | 0.60, 0.55, 0.56 | 0.04, 0.05, 0.05 | |
| Head | 0.51, 0.42, 0.37 | 0.03, 0.03, 0.03 | |
| One level of the directories | 14.6, 15.1, 16.8 | 0.9, 0.5, 0.7 | 219, 220, 191 |
| All 400,000 keys | 264, 263, 267 | 201, 197, 196 | 560, 491, 446 |
| The same in reverse | 640, 622, 632 | 394, 390, 397 | |

Among 200,000 keys, a cold leaf and relay fetch 46 nodes for a count, 16 for the newest 20, 10 for one key, and 4 for each directory of a one-level listing.
A cold one-level listing still takes a round trip for each large directory, and a large reverse listing has no prefetch of segments.

One run of `--workload scheduler --scale local --keys 100000 --duration 3s`, with all nodes and the generator on 2 cores, missed 2 ms: the medians were 3.6 ms for a count,
3.3 for the newest 20 and 2.7 for the head, from 9 to 25 samples each. The cause was not examined. Locks ran at 424 a second with 4 contenders, and 475 with 1,000.

## The first count at a broker

Those 3.6 ms were the TLS handshake of the bulk link: 5 calls a second on 64 brokers are nearly all a broker's first. `--phases count --duration 4s` on 8 cores of a loaded host, one run each:

| Variant | Count p50, ms |
|---|---|
| Before | 3.7 |
| Small fetches use the parent link while the bulk link is dialed | 2.5 |
| They dial nothing, one at a time | 1.2 |

## Beside etcd

`--workload scheduler --scale local --keys 100000 --duration 4s --warmup 1s`, alternately with `--target etcd`, on 8 cores of a loaded host. The queue has 100,000 jobs. No call failed.

| | Rootcast | etcd | Goal |
|---|---|---|---|
| Count, p50 in ms | 1.6, 1.2, 1.3 | 11, 15, 12 | 2 |
| Newest 20 | 0.9, 0.9, 1.1 | 148, 240, 230 | 2 |
| Head | 0.7, 0.8, 0.7 | 11, 12, 14 | 2 |
| Claims a second, of 200 workers | 33,300, 22,500, 27,300 | 72, 119, 86 | 20,000 |
| Archive, p50 in ms | 1.9, 1.0, 1.0 | 4.4, 4.3, 6.2 | One commit |
| p99 from an event to its follower at 10,000 a second, ms | 7.8, 8.5, 5.2 | 34, 19, 24 | |
| Locks a second, of 4 contenders | 910, 463, 836 | 39, 40, 40 | |
| Of 1,000 | 483, 335, 741 | 149, 174, 104 | Half of that with 4 |

A median of the first three rows has 15 to 26 samples. Rootcast's claims empty the queue within 3 to 4 s.
One run of `--phases events --commit-rate 100000 --duration 1m --brokers 8 --connections 4` appended 100,018 a second. The follower that stalled for that minute missed none, and the other's p99 was 94 ms.
