# Allgather

## Problem

Ranks that all need all values made a put, a barrier and a listing, and left their keys. A repeated round needed a new prefix, and a late put of a failed call could replace a value.

## Where the values live

| Option | Why not |
|---|---|
| In the barrier's state, packed at completion | It needs its own checkpoint records, memory accounting, quota and transfer. The tree has all four |
| Keys that the client deletes | A rank returns before another has deleted them, and a killed rank leaves its key |
| Keys named by rank alone | A delayed put of an abandoned call can replace the value of the next |
| Deleting a key when its arrival is withdrawn | Arrivals move between brokers, and are emptied by challenges and elections, while their caller still waits |
| **Keys named by rank and ticket, which the state machine selects and deletes** | Chosen |

A put and its arrival are separate commands, so any cleanup can race with a caller. Making that harmless was simpler than preventing it: a round with a missing value releases with no values, and all ranks repeat it.
The completion finds the keys through their TTL attachments, since a scan of the tree would wait for the previous batch's build.

The cost is that values last only as long as a snapshot. A rank that resumes a completed round much later gets `ErrSnapshotExpired`.

## Payloads in the log, or only their hashes

The commit "client, server: try an allgather that commits only hashes" has the second design. A client sends the chunks of its value up the tree, every member keeps them in memory without a sync,
and the log has only the manifest's hash. Brokers fetch and verify the chunks as for any value. The prototype has no memory bound and no grants, which favours it.

`exchange --scale dense --exchange-mode allgather --ranks 1000000 --brokers 64 --keys 100000 --commit-rate 10000 --read-rate 100000`, on 16 cores of a shared Xeon, alternately:

| Design | Time, s | Other jobs' handoff p99, ms |
|---|---|---|
| Payloads in the log | 16.0, 17.1, 16.4 | 50, 45, 44 |
| Only hashes | 13.4, 13.6, 12.1 | 68, 61, 49 |

It is 1.2 times as fast, and was removed, since the bar was twice. An earlier run of the first design, on a quieter host, took 12.3 and 10.8 s.

The estimate of 1.4 s had counted publishing. An allgather also sends all 256 MB to every node, in either design: 16 GB here, which kept the 16 cores busy.
By calculation, a relay with 108 children on 10 Gbit/s needs 22 s for that, and the leader 0.9 s for the log. A job of that size should use a fence, and read only the addresses that it needs.

## Other figures

- 200,000 ranks on the 16 brokers of `dense`, at the rates above: 0.91 and 0.83 s, with a handoff p99 of 27 ms.
- 2,000 Python ranks with 64 B each, in 16 processes, on two cores together with the store: 1.6, 1.6 and 2.4 s. A put, a barrier and a listing took 3.2, 2.7 and 3.6 s.
- A value between 2 and 128 KiB took two round trips through the tree, one for its manifest and one for its chunks. A listing now fetches those of a page in batches, since one caller for each node has such values.

## When the keys of a failed round go

They are deleted 0.5 s after the round's last rank has stopped waiting, or 10 s later if a broker died. The value of a rank that is killed just before it arrives lasts 15 s.
