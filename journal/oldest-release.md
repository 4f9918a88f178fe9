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

## The protocols of revision 6

Release 0.8.0 rejects any new field of a handshake, so the revision travels where it looks for none:

| Protocol | The dialer's revision | A node that sends none |
|---|---|---|
| Store | The frame ID of `Hello`. `Welcome` has the result | `Hello` has a flag for each of the revisions 1 to 4. A broker needs all of them, and a client the first. A dialer without any gets only status and surveys |
| Peer | A `FrameStatus` with ID 0, after the first ping | It answers that frame with its status, which has `supports_forced_upgrade` from release 0.8.0. Its other frames, except pings, wait until then |

| Addition | Content |
|---|---|
| `Welcome`, to a broker of revision 6 | For a store with a generation: a 0 byte, the generation, and the members' names, separated by spaces. A relay sends no names |
| A recovery message of `KindForce` | The end of the receiver's log in the answer that made it a founder, in place of the two epochs |
| `Roster`, to a subscriber of revision 6 | The roster, after `Welcome` and after each change |
| `Progress`, to a broker of revision 6 | No fields. Parts of a frame are arriving on a link without announcements |
| `Unpin`, to a server of revision 6 | The version whose pin the connection releases. It has no reply |
| `GrantUsers`, to a parent of revision 6 | The users whose grants a leaf receives, if it set bit 2 of the flags of `Hello`. It has no reply |
| `Reserve`, from a broker to a parent of revision 6 | A timeout, a user, prefixes, a count of commits, the last round trip, and whether they are large and pass a follower. `ReserveReply` has a count, and a delay and an interval in nanoseconds |
| `Pin`, to a server of revision 6 | Bit 1 of its last byte asks for a released pin |
| `List`, to a server of revision 6 | An optional trailer: the end key, and a byte with bit 0 for reverse order and bit 1 for a count, whose `CountReply` has a version and the number of keys |
| `Fetch`, to a server of revision 6 | A read-ahead of 1 asks for the located nodes alone. Older servers add the paths below them |
| `UsageQuery`, `UsageReport`, `ListWaits`, between nodes of revision 6 | See internal/model/wire/usage.go |
| `SurveyReport`, to a node of revision 6 | An optional trailer: the release of each result |
| `FramePins`, from level 7 | A second list, of the released pins |
| `Welcome`, to a client of revision 6 | Three 0 bytes, and the broker's random merger ID |
| `Fence`, `FenceReply`, from a client that has a merger ID | A `Commit`, and the name, rank, size, ticket and a version that preceded the call. The reply has a code, a version, a log index, the round and an `ArriveReply`. In a `ReadIndex`, resumption kind 3 has a version in place of the round |
| Ping and pong | The second field is 0, or has bit 63 set, bit 62 if the store is current on the sender, and the generation below. Without bit 63 it is ignored |
| `FrameForwardFragment`, from level 7 | An offset, the batch's size, and the fields of `FrameForward` with a part of the batch. Only the last fragment is answered |
| `FrameRateQuery`, `FrameRateReply`, from level 7 | The leader asks a successor for the bytes a second at which it reaches a majority |
| `FramePackedAppend`, from level 7 | `FrameRaft` with an append of one packed entry. That is the entry's size, and then literals alternating with copies of earlier output. A literal is a count and bytes. A copy is four times its length plus its source: 0 or 1 for where the previous copy of that source was written, or 2 for a distance, which follows. All numbers are varints |
| `FramePadding`, from level 7 | Ignored bytes, with which the successor measures that |

The 0 byte is an empty list of replaced stores. Release 0.8.0 sends such lists, also in pings, which are read and dropped.

### Peer connections

`FrameRecoveries` carries the epoch of each member's latest recovery (`rejoin.RecoveryEpochs`): a varint length, and then pairs of 8-byte Raft ID and epoch.

A member answers every ping, in order, so a dialer measures its link with a ping after each fragment. A member that receives other bytes, and no ping for 0.5 s,
sends `FrameProgress` with that connection's channel on its control link.

A dialer without a recent ping from the acceptor appends a true byte to its hello. If the acceptor has a working link to that member,
and a connection from it on that channel, it keeps that connection, and ends the new one with `FrameDuplicate`: its store ID and its `RecoveryEpochs`.

An answer to a recovery poll carries the recovery state of the sender's identity, and says in place of the poll's reserved epoch whether its sender has recovered.
Pings and pongs carry the sender's store ID, generation, recovery epoch, newest member list without its denials, and applied index.
From level 7, the leader follows a successful reply of the administrator protocol with a frame `S` that has the roster's first three fields. A client that is behind then sends the request `roster`.
The rise from a level below 6 must be a log entry, because members stop at different indexes.
