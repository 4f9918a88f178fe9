# A leaf's second link: to other relays, or to a member

## Problem

A leaf hedges a late request on a standby link. Through another relay, the hedge has as many hops as the request. A link to a follower saves a read one hop, and does not
depend on a second relay.

## Options

The method is that of [replication-bytes.md](replication-bytes.md#method): simulated, on top of `4cd0c5a`, with 512 leaves. Figures are handoff p50 / p99 in ms, then read p99.

| | Other relays | Hedges to a follower, moves among relays (`6a07d7d`) | Only a link to a follower, no moves (`01a389a`) |
|---|---|---|---|
| Healthy | 17.4 / 23.6, 8.6 | 17.4 / 23.5, 8.5 | 17.4 / 23.4, 8.3 |
| A relay adds 20 ms: the first 3 s | 17.4 / 24.4, 9.0 | 17.4 / 24.6, 8.8 | 17.6 / **58.7, 44.2** |
| The next 3 s | 17.4 / 23.8, 8.3 | 17.4 / 23.6, 8.4 | 17.4 / **58.7, 44.4** |
| Burst of 200,000, seed 1 | 2.00 s, 32 / 47 | 2.28 s, 36 / **292** | |
| Seed 2 | 2.02 s, 32 / 49 | 2.28 s, 35 / **302** | |

At the small scale, one slow relay has an eighth of the traffic. Handoff and read p99 in the first 3 s:

| The relay's slowdown | Other relays | `6a07d7d` |
|---|---|---|
| None | 19.4, 7.9 | 17.7, 7.2 |
| Delay | 53, 44 | 50, 23 |
| CPU | 43, 32 | 42, 26 |
| Link | 67, 17 | 36, 20 |
| Loss | 21, 10 | 20, 9 |

## Wrong guesses

- **That hedges can replace moves.** A leaf below a slow relay needs to hedge every request, and its budget is 4%.
- **That 4% of the requests are too few to matter to the members.** In a burst, other jobs' p99 is six times higher. The cause was not isolated. A hedge to a follower passes no
  relay's window or fair queue, and takes packets of its own at the follower and the leader, where a relay would batch it.

## Choice

Other relays. A member is somewhat faster in a small cluster, gains nothing at peak, and is much worse in a burst. It would also give each follower 1,000 more TLS
connections at 4,000 brokers, whose cost the simulator omits.
