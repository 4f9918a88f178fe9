# Feature levels, grants and quotas

## Problem

A broker served only its own user and root, and the store's quota was fixed at bootstrap. Both need new replicated state,
in a system that is upgraded one node at a time. The first release parses every frame strictly, and silently skips log
commands that it does not know.

## Feature level

The leader raises the level with a log command once every member has reported support.

| Way to report | Verdict |
|---|---|
| A field in the peer hello or the digest report | Rejected: the first release closes the connection on trailing bytes |
| A new peer frame | Rejected for the same reason |
| A field in the status JSON that members already exchange | Chosen. An old or unreachable member reports nothing, which blocks the raise |

The checkpoint format is the level plus one, so a build refuses what it could not apply. That left a hole: after the
raise, the first release could still open a directory whose checkpoint was older, and skip the new commands until the
digest comparison stopped it. A raise therefore triggers a checkpoint at once.

## Where the policy lives

| Option | Verdict |
|---|---|
| Reserved keys in the tree | Rejected: every existing key is legal, listings and deletions would need exceptions, and each hit would need a second lookup |
| A request to the parent for each user, cached for a time | Rejected: a broker would serve new data under old grants for that time |
| A small value beside the tree, sent before the announcement of the head that it belongs to | Chosen |

A change takes a version, so the existing rule that an announcement precedes every reply also delivers the policy. The
first design kept whichever policy had the higher version. That fails under a relay of the first release, which sends
none: "unknown" has no version to compare. A broker now takes the policy of any announcement that is not behind its own
head, and an absent policy has no grants.

The first version sent the whole policy after each change. By estimate, a scheduler with 5,000 jobs, each with a grant and
a quota, would make a relay send 250 KB to each of 64 children ten times a second. A server now sends the difference from
what it last sent on that connection, and no quotas, so a change costs a few bytes on each link.

A relay may answer with the leader's hedged reply, which is newer than its head, if both have the same policy. A child that
came from a newer parent may have grants that this relay has never seen, so it ignores such a reply until the two agree.

The child asks for the policy with a spare bit of Hello's Subscribe byte, which the first release reads as "nonzero".

Denied certificates were first a field of the policy. They moved to the cluster file, because they must hold before any
state is loaded, without a majority, and against a stolen administrator's certificate.

## Enforcement

- A refusal first confirms the latest version, so a grant is usable when its command returns. Waiting for all brokers to
  acknowledge a grant would make the command as slow as the slowest of 4,000. These confirmations are merged, and at
  least 10 ms apart, which bounds what a user without grants can cause upstream.
- Commits and renewals carry the user into the log, and the state machine checks again. Barrier arrivals do not, because
  each hop merges them. The client reads its round at Latest just before, which also refreshes the policy.
- A value is read by the hash of its manifest, and a broker's node cache serves any hash under any key. For a restricted
  user the broker first checks that the hash is the key's.
- A client chooses its commit ID, so one that learned another's could read or occupy its deduplication record. The first
  design hashed the user into the ID. That broke exactly-once: a broker that the user owns forwards no user, so a retry
  through it had another ID and applied again. The record now holds the user, and separates only two restricted users.
  Between a restricted user and full access, the ID's 128 random bits are the protection: they travel only on the
  client's own socket and inside TLS. Having every broker append the user was rejected, since brokers of the first release cannot.
- The Redis gateway dials its broker once for each user, with `DialAsUser`, and has no rules of its own.
- The server's limit on connections would not have been enough: a closed connection lingers in the transport for 5 s,
  and a first frame may have 36 MiB. The transport counts each user's connections, and reads only 2 KiB frames until
  the server has answered.

## Prefix quotas

Tree nodes hold subtree totals, so a prefix is measured with two descents. But the editor must first apply its buffered
writes, which ends a batch. The ledger therefore keeps an upper bound for each quota, which only ever accepts, and
measures when the bound does not fit. Within 1 MiB of the quota it keeps the measured size exact instead, at one lookup for
each write. Since release 0.10.0 a measurement [applies no write](bugs/full-quota-forces-builds.md).

`BenchmarkPrefixQuotas`: 1,000 jobs overwrite 64 keys of 100 bytes each, in batches of 64 commits. One processor of a shared
AMD EPYC, 400,000 commits, three alternating runs. The times include building each request and hashing the tree.

| Case | µs for each commit | Allocations |
|---|---|---|
| No quotas | 6.9, 7.2, 7.3 | 13 |
| 1,000 quotas, far from full | 7.4, 7.5, 8.0 | 13 |
| 1,000 quotas, 87% full | 8.2, 9.1, 9.1 | 16 |
| The same, without keeping the size exact | 8.5, 10.1, 10.9 | 16 |

The exact mode gains less than expected, 4 to 16%, since writes that are spread over 1,000 jobs share few nodes anyway.
