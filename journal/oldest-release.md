# Only release 0.8.0 or later joins

## Problem

Seven of 0.8.0's 35 known issues needed a running node of 0.3.0 or 0.6.0. Each earlier fix for such a node had added a fallback, and most of the
seven were holes in those fallbacks: a broker that cannot enforce a grant's start, a relay that drops a barrier's log time, a member that serves a forced store without its start entry.
No patch in a new node can correct what an old one answers by itself, so the old ones are refused.

## Carrying an integer past release 0.8.0

A rolling upgrade from 0.8.0 must work in both directions, and its codec rejects trailing bytes. All eight flag bits of `Hello` were taken.

| Option | Verdict |
|---|---|
| A new protocol version, and a second dial after a refusal | Rejected: 0.8.0 logs each refusal, and a downgrade of the peer needs a third state |
| A new ALPN name | Rejected: Unix sockets and the simulation have no TLS, and a dialer queues its hello before the handshake ends |
| Only the server names its revision, as for revision 5 | Rejected: the server could never add a field to `Welcome` |
| The frame ID of `Hello`, which every release ignores | Chosen for the store protocol |
| The byte of the peer hello's Boolean, of which any nonzero value is true | Rejected: it cannot say both false and a number |
| A status request with ID 0, whose body every release ignores | Chosen between members. An old peer answers it, which is also the only evidence of its release |

The peer hellos of 0.3.0 to 0.8.0 are identical. Only the status differs: `supported_feature_level` up to 0.7.0, and `supports_forced_upgrade` in 0.8.0.
Asking every peer for its status would add a round trip to each connection, so only a peer that declares no revision waits. Its frames are deferred, not dropped:
a sender learns of a lost forward only when its connection closes. Nothing is withheld in the other direction, since an old peer's answers are never handled.

A wrong guess was that a `Hello` without flags could be refused. The surveys and probes of 0.8.0 send one, exactly as a client of 0.3.0 does. Such a dialer is welcomed, and each data request is refused.

A broker of 0.7.0 sends the bytes of 0.8.0, so a parent cannot refuse it. It lacks only transient pins, which it never requests. Its children and clients refuse it.

Two fallbacks remained reachable through a relay of 0.8.0, which accepts old children. The user that it names for a child of 0.3.0 now gets no pin, and from level 7 a
confirmation without a log time does not count.

## Stores below level 6

Members stop at different indexes, so a local migration would diverge: the rise is a log entry, and no member serves before it. It goes straight to level 7.
A stop at 6 would admit 0.8.0, but would keep the old TTLs' bug for as long as one member is absent.

The manifest cannot always have the newest version, because 0.8.0's manual promises a way back until the level rises. It has version 3, and 4 from level 7.
Version 4 below level 6 was a mistake: a follower that had not yet stored the commit index of the rise to 6 lost its way back. It protected nothing, since a forced store has version 4 by its generation.
Frames are now always padded, which removed the switch.

## TTLs without a recorded user

Release 0.3.0 recorded no user. Releases 0.4.0 and 0.5.0 left zero, which means full access, and 0.6.0 to 0.8.0 stored guesses that look like records.
At an add or append, keeping such a TTL may delete the write, and removing it may make a counter permanent. Only a refusal is never wrong.

| Evidence that a TTL follows level 3 | Verdict |
|---|---|
| The store never had a policy | Used |
| The tree's seed is the HMAC that a bootstrap derives from the issuer and `store_id` | Used. Releases up to 0.5.0 took `store_id` itself, and restores and forced recoveries keep the seed. The leader computes it, and logs the result |
| The record of deletions starts at version 0 | Used. It holds until the 65,537th deletion |
| That record has a deletion of the key or of a prefix of it | Used. It covers counters that have expired before |
| The store's versions start at a wall-clock time | Unsound: so do those of a restored or forced store of 0.3.0 |
| A deadline more than the longest TTL after the rise to level 3 | The time of that rise is not recorded |
| The key was written after the rise, or its user's grant has a start version | Unsound: an append keeps the TTL, and a guessed user can be granted again |

The first version had no proof by seed, because it looked only at replicated state. It would have refused the counters of nearly every busy store.
A needless refusal remains for a busy store that 0.4.0 or 0.5.0 bootstrapped, or whose issuer or `store_id` has changed since.

## Failures on the way

- `TestFollowersCatchUpWithSpareBandwidth` missed its limit by 0.1 ms after the handshake gained a frame. The first six seeds suggested a regression (22.3 ms against 25.0 ms).
  Eleven more gave 23.5 and 23.4 ms: the frame only shifts the random stream.
- The refusal of a parent was missing from the log, because a broker logs failed dials only in its first pass without a parent. It has its own message now.
  An old broker has the same rule, so its refusal is certain only in its parent's log.
- A new leader whose log had an unapplied rise to 6 took the store for an old one, and raised it to 7 beside members of 0.8.0, which exited.
  It now decides only after it has applied an entry of its own term.
