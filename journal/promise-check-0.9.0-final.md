# Promise check of 0.9.0: the final code

A model that wrote none of the code ran these checks on real processes in network namespaces, on four shared cores. No run showed a lost or repeated write, or a wrong answer.
They ran at "journal: index the check of clients and rates". The only later product change is the fix of the one find, which was checked at "cli: omit that advice also if another member answers".

## Runs

The loads and checkers are those of [two](promise-check-0.9.0-buffers.md) [earlier](promise-check-0.9.0-wide-reads.md) checks, with spares, replacements, dedicated relays, `MGET` and rates added.
The faults were kills, pauses, starvation, handovers, partitions, packet loss and slow links. One more run caught planted violations of nine rules, among them a stale `MGET`, an applied refusal and an exceeded rate.

| Subject | Runs, faults | Counts |
|---|---|---|
| Fences across 14 promotions of a spare and 13 `member replace` commands, with five voters. The leader was killed in 3 replacements | 2, 45 | 1,338 rounds, and 365,240 fence calls, 40,390 of them with an unknown outcome |
| Wide reads below a dedicated relay with 4 loops and 23 or 26 children. Four runs had five members, and one a relay with the race detector | 5, 64 | 28M keys |
| Pipelined `MGET` of up to 10,000 keys in raw RESP, in those 7 runs. Each reply must equal one snapshot, no older than the last acknowledged write | | 4,658 replies, 9.4M keys |
| Rolling upgrades from 0.8.0 with 3 and 5 members, beside barriers, fences, leases, locks and watches | 2, 34 | 140,332 writes, 2.6M reads |
| redis-py 7.4 during one upgrade: `MSET` and `MGET` of up to 10,000 keys or 6 MB | | 398 replies, 1.9M keys |

One run of the relay failed in its checker, which did not know the documented `?reconnect:` error after a `TRYAGAIN`. It had no other violation.

The slowest wide read of a healthy leaf took 0.7 s without faults, and 1.6 s with faults of its siblings. With faults of members too, and two runs at once, it took 3.5 s, and 5.8 s with the race detector.

## Three late fixes

| Fix | Result |
|---|---|
| Short timeouts under a rate: 2 runs, one with 18 faults. Six brokers had timeouts of 60 ms to 10 s | At rates of 4, 20 and 300, at most 42, 218 and 3,195 commits passed in 10 s. Each broker got at least 48% of the largest share. None of 36,864 commits that failed in a queue was applied. The build logged its queues each second, and all were deleted within 3 s after the load |
| An idle stream's deadline: `watch` and `get --follow` in 9 cases, with the clients of both releases | Equal exit statuses. A broker that was paused or killed as late as 0.4 s before the deadline is reported as unavailable. By the code, one that fails in the last 0.1 s can be reported as not fresh |
| The advice of `status`: 13 combinations of old and new disks after a restore | Following it never lost a write. For a replaced store, `force-recover` refuses, and warns before it names `--store` |

**The find:** `status` advised a bare `force-recover` to a sole voter of a replaced store, whose spare held the current one. The command refused. The first fix missed that the spare answers the query: the advice remained in 4 of 4 trials, and in 0 of 3 after the second.

- A sole voter whose file lacks the new generation still gets the bare advice. The command refuses if the administrator's file has it.
- In 1 of 11 trials with a current sole voter and a spare on a replaced disk, `status` awaited the spare 5 s after its start. The cause is unknown. Six of the trials polled for 18 s, and never showed it.

Not tested: lost unsynced writes, hung disks, several dedicated relays, the C and Python clients, and a broker that queues under a rate for more than 90 s.
