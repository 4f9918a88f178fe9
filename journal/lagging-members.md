# Token reads behind a lagging member

Release 0.4.0 replaced the copies, the route switch, the pacer and the hedges to the leader. c44952b is the last commit with them. See [replication-credit.md](replication-credit.md) and [parent-choice.md](parent-choice.md).

## Problem

A relay commits at the leader and reads from a follower. A token read therefore waits for the slower of the two, and a relay left
its follower only after 1.5 s of lag. In the [first runs at full scale](scale.md), one follower's garbage collection or slow sync
delayed the handoffs of a quarter of the relays.

With the leader and a follower cut off, the longest handoff took 1.9 s, although an election takes about 0.55 s. By the code's timeouts, the relays of that follower
waited 625 ms for its heartbeat, and a quarter of them then probed the old leader, for 1 s plus a review interval of 250 ms.

## Options

| Option | Result |
|---|---|
| Send every token read to the leader | Not built. It adds at least 10,000 requests a second to the busiest member, and the follower nearly always has the version by the time that the read arrives |
| Subscribe to a second follower, and switch without a handshake | Not built. It doubles the members' announcement bytes, and a relay does not know that the second follower has the version |
| Repeat a slow token read on the link to the leader | **Chosen.** The link exists, and the leader has every version that it has acknowledged |
| Take the delay from the parent's read latency | Rejected on paper: a stalled parent raises the delay just when it should be short, and nothing protects the leader |
| Take the delay from the commit latency | **Chosen:** half of its moving average. It scales with the network, needs no hedge for a sample, and grows with the leader's load |
| Leave a follower whose replies are slow | Rejected on paper: when all links are saturated, a new connection looks better only because its queue is empty, and a move fails every fetch in flight |
| Leave a follower that reports 400 ms of lag, or is silent for 150 ms after the leader answered for it | **Chosen.** The other follower must report under 200 ms, and the leader is no candidate |
| Overlap two probes, 100 ms apart | **Chosen.** Of five members, at most one other is unreachable while there is a majority |

A relay keeps its link to the leader when it changes followers, so a move fails no commit. A member announces a new leader at once, and the relays of a
new leader leave it at once.

Only relays hedge. A broker without children is mostly asleep, and the timer would cost it a wakeup for each handoff.

## A hedged reply and access control

The leader's reply can be newer than the relay's policy, so it could show a user what was written after a revocation. The leader therefore sends its
policy on that link, and the relay uses a reply only if both policies have the same version.
