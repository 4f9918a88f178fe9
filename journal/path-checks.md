# Judging a parent by what gets through it

## Problem

A broker judged its parent by heartbeats, the quorum age in them, and probes that the parent answers from its own state. Three faults of a follower, and a wrong MTU at a relay, passed all of those.
Renewals, arrivals or Latest reads then failed for as long as the fault lasted, and whole racks lost their leases.

## Options

| Option | Verdict |
|---|---|
| A follower reports each fault in its quorum age | Rejected on paper: one rule for each trigger, and a follower does not see a message's time in transit. Members of 0.9.0 would not report |
| Count a failed request as a rising quorum age | Rejected on paper: that flows down the tree, so an overloaded store would make every leaf search |
| Leave a parent after repeated errors | Rejected on paper: in an outage, every broker would circle through its parents |
| Send the needed kinds of request to the parent and to an alternative, and compare | **Chosen.** What is common to all paths cancels out, and 0.9.0 answers too |

A *check* is a ReadIndex and a renewal of no lease, on the standby link. The first covers Latest reads, and the second all that passes through the log. Each of the faults failed only one of the two.
Padding follows only if both succeed, so an outage costs no large packets. It crosses one hop, because a padded request that a relay forwarded could stall that relay's other children.

Checks replace the refusal of a candidate that is behind, and the 15 s for a stalled parent link or leader link. They also end the paced search of a leaf whose clients wait.
The rules for silence, quorum age and latency stay: they need no failed request, and react sooner.

## Failed fetches

A path can fail only for large replies: on the bulk link, or on a relay's own uplink. Padding shows neither, since it crosses one hop in the other direction.
So a fetch that fails as unavailable or times out, for a version that the broker has, is a symptom too. The checks repeat that fetch as their last step.
The failure outlasts a new connection to the same peer, which a broker makes at each stalled reply if no other follower answers.

| Option | Verdict |
|---|---|
| Leave a parent whose bulk link falls silent | Rejected on paper: a leaf with a bad port of its own would circle through its parents |
| A new request for a padded reply, which relays forward | Rejected on paper: 0.9.0 would not answer it, and no single size fits every MTU |
| Repeat the failed fetch | **Chosen** |

A reply can have about 1 MiB. So the fetch follows only a passed ReadIndex and renewal, a link has one open at most, and an alternative gets it only until it first passes.
The alternative must deliver it within the check's timeout. A refusal by admission control is no symptom.
A fetch whose version [has expired](bugs/expired-fetch-keeps-broker-at-failed-parent.md) at an alternative is not repeated any more.

The check before a return repeats a fetch that was open when a link to that parent closed. Without that, a child returned to a parent that drops large packets towards it, and moved 11 times in 50 s.

## Links to the members in an outage

Each leaf whose clients wait keeps a standby link to every member.

| Resource | With 20,000 leaves |
|---|---|
| Connections | At most two for each leaf, with its search. A member's serving loop admits 65,536, and peers use another loop. The unit allows 262,144 descriptors |
| Memory | A connection took 21 kB of heap for both ends together, without the server's state for it |
| Handshakes | Peers share the listener. On five busy cores that ran both ends, 6,000 dials took 2.3 and 2.5 s, and a peer's dial waited 1.0 and 1.7 s behind them |

The checks redialed a member that was down about every 2 s, so a restarted member got every leaf's handshake just when it needed its peers.
A closed link is now redialed after the period of the paced search, which gives a member about 1,000 dials a second from all checks. In a minute, one of 12,100 leaves sends a dead member 32 packets in place of 146.
The first dial is not paced, since a leaf whose relays stay cut off must find the majority within its leases' TTL. After a lost link, that can now take up to 1.5 periods: 18 s at 12,100 leaves.

## Wrong guesses

- **One passed check of an alternative is enough.** In `TestOverloadedStoreCommitsAtItsCapacity`, every path worked for a moment at each handover. Most leaves then moved to one member, and commits fell from about 900 a second to 469 to 535, in 4 of 4 seeds.
  The alternative must now pass every check of a grace period. All four seeds then made at least 837 a second in each period, and the build without checks 663.
- **Any parent that passes will do.** On an overloaded leader's link, the followers failed ReadIndex and the leader did not. All eight relays moved to it, and commits fell to 628 a second. Hence its shorter timeout.
- **Only a parent that failed checks needs one before a return.** The relay left the delayed follower for its lag, returned, and stalled a read for 3 s. Every former parent is now checked.
- **Closing the standby link after a return's check.** The new parent then lost its rounds for a second, and 3 of 6 leaves left it as slow.

## Costs and limits

- A healthy broker sends no check. Each reply costs two more comparisons.
- The leader, and a member for a broker below a relay, must pass within 0.5 s. A broker whose usual parents all fail therefore stays while commits take longer than that.
- The check before a return repeats no fetch that a relay refused, because that would stall the relay's uplink every few seconds. So a leaf returns to a relay whose uplink alone is faulty, and leaves again when the next large fetch fails.
  It also returns once the version of a lost fetch of nodes has expired.
- A watch's page is not repeated. If it silences the bulk link, the checks find the fault only if that drops their padding too.
- An arrival that is lost without an error starts checks only at its timeout, after 4 s.
