# Promise check of 0.9.0: wide reads, admission and the apply backlog

A model that wrote none of these changes tested them on real processes in network namespaces, on a machine with a load average of 37 to 180.
No run showed a wrong answer or a lost write. It found two stalls, and both are fixed. The last runs had "upstream: spread relays' moves only with more than three members".

## Method

Writers put up to 500 keys in one commit, and deleted keys and prefixes. Each commit and each part of a fence also appended a byte to its own key, which shows its version and how often it applied.
The checker replayed the commits, and compared every item of every read with the state at that read's version. Reads had up to 10,000 keys, with duplicates and up to 1,500 pairs that share a fingerprint.
Restricted users asked for a key outside their grant, and for one that held a secret only while the grant was revoked. Every such run ended with a comparison of the members' root hashes, before and after a restart.

Planted violations were caught: old and stale reads, both leaks, and lost and repeated parts. So were three temporary bugs:

| Temporary bug | Result |
|---|---|
| The merge of a reply with the cache changes an item | 1,839 wrong reads |
| No part is looked up among the retries | 1,626 parts applied twice |
| A large log frame is not synced | No member recovered from a power loss |

## Finds

| Trigger | Before | After | Cause and fix |
|---|---|---|---|
| A leaf is paused for 4 or 10 s during one wide read, and dies during the next. A sibling then reads 100 keys | 6.8 or 18.9 s, and 2 to 11 ms without the pause | 16 to 112 ms, with 2 or 20 children | The late receipt became the base latency, and the expiry timer ran for twice that. "flow: bound the age at which a reply leaves the window" |
| The cluster file has 12,000 leaves. The relays and one member are cut off, and 6 leaves write | 2 leaves took 20 to 35 s in each of 3 runs. Before the paused search, all took under 5 s | 3.0 to 3.2 s | The cut-off member's answer paused the search, twice. "upstream: pause a leaf's search only after a whole pass" |

Relays that are cut off as an outage ends still cost such a leaf 4.5 to 15.5 s, where it was 2 to 3 s. That is the design, and `docs/architecture.md` says so.

## Runs

Faults were kills, pauses, starvation, handovers, partitions, packet loss, slow links and empty disks. All runs in the table passed. Most had earlier commits than the last.

| Subject | Runs, faults | Counts |
|---|---|---|
| Wide reads through up to two relays, with caches from 1 MiB, up to 250,000 keys, the audit path or the race detector | 9, 121 | 99M keys, 246 revocations |
| Fences of up to 8,000 ranks with timeouts, cancellations, a rate, frequent checkpoints and starved followers | 6, 92 | 981,000 parts, 116,000 of them with an unknown outcome, and 63,000 allgather calls |
| Exact reads and listings beside up to 3,000 commits in flight. The previous tree code then computed the same root hash from the data | 2, 24 | 1.17M commits, 1,575 reads |
| Mixed with 0.8.0 in both directions, and two rolling upgrades | 5, 66 | 25M keys, 130,000 fence calls |
| Reads and fences together on the last commit, once with 5 members and relays of 3 loops | 2, 39 | 49M keys, 300,000 parts |
| Power losses on disk images, with log frames above 256 KiB | 3, 50 | 21 losses of all members, 72,000 writes |
| Commits of up to 14 MB with starved followers | 1, 14 | 25,821 writes |
| A leader's link of 1 to 10 Mbit/s, before and after the members' larger share | 2, 14 | 3 handovers each. One election before, and none after |

- One run failed: a member from before "statemachine: pack each part against the previous one" refused the leader's entries at feature level 7. No release has the earlier packing.
- Twelve runs without faults compared the code before and after the pacing. With 25 to 35 ms of link delay, both read as many keys, but each leaf's slowest read took 1.1 to 1.9 s, where it took 0.8 to 1.2 s. Those are three pairs that ran side by side. Before the least windows were raised, it took up to 4.0 s.
- The first attempts at the first find showed no stall, or failed in the harness: its leaves had started before their relays, and its reads waited for a confirmation. Five early runs therefore had some leaves on members.

## Changed tests

| Test | Verdict |
|---|---|
| `TestFollowersCatchUpWithSpareBandwidth` | The old bound was wrong: it was 27.3 ms, and a period without a pause has a p99 of 28.3 ms. The first period after the catch-up is **less strict**, at 33.2 ms with 1.2 times the bandwidth and 27.9 ms with twice. The new bound on the median of five periods is stricter, at 26.5 and 22.3 ms. The catch-up's timeout and the rule against elections are unchanged |
| `TestSmallRepliesPassTheWideRepliesOfAllLeaves` | **Weaker**, and so is the product: 80 ms in place of 40, since a relay's least window is 8 times larger. It failed at 81.3 ms until "flow: double a reply window again only from a small least limit" |
| `TestLeafOfALargeClusterRarelyDialsMembersInAnOutage` | **Weaker** for a valid reason: the second fix dials all five members in each pass, in place of one |

Not tested: more than 20 children of a relay, spares and membership changes, the C, Python and Redis clients, and the history at peak rates. These runs reached about 30,000 commits a second.
