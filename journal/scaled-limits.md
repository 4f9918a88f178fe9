# Limits for 160,000 commits a second

## Problem

The deduplication table held 2,097,152 records, which is 13 s at 160,000 commits a second. Leases were limited to 1,048,576, which
1M sessions reach, expiring keys to 3.6M, and grants and quotas to 20,000 jobs. These limits decide commits, so all members need the same.

## Options

| Option | Verdict |
|---|---|
| Larger constants at level 7 | Not built. A member of 1 GiB cannot hold them |
| An administrator's command | Not built. The defaults would stay wrong |
| In proportion to the memory limit that the log already has | Chosen. It needs no new command. Up to 8 GiB, and at level 6, nothing changes |

## Deduplication

A larger limit alone would put 8M records in every checkpoint of a quiet store. So each segment has the log time of its last record,
and only those of the last 52 s may pass the old limits.

The index was two arrays of the table's final size, with 24 bytes for each record. It could not grow without a rebuild on the apply path.
Now a link is one word in a page, with the distance to the next record, its offset and 18 bits of its hash. The heads are 32 bits, and their number is fixed.

`BenchmarkDeduplication`, at 160,000 commits for each second of log time:

| | Window | Record | Index | Total |
|---|---|---|---|---|
| Before (calculated) | 13 s | 39 B | 24 B | 126 MiB |
| After, with 32 GiB or more | 52.0 s | 39 B | 10 B | 389 MiB |

The record keeps its encoding. Of its 39 bytes, 16 are the client's ID and 9 the hash of the body. Shortening either weakens the rule that keeps users' commits apart.

## Grants: a wrong guess

"statemachine: scale the limits with memory, and bound the expiry" also let grants grow to 4 MiB. Its unit test passed. Then three
members, two relays and four leaves ran on two cores, beside 100 handoffs a second (one run):

| Grants | Peak of a leaf | Peak of a relay | Handoff p50, p99 |
|---|---|---|---|
| 40,000 | 83 MiB | 214 MiB | 1.9 ms, 178 ms |
| 80,000 | 167 MiB | 467 MiB | 1.5 s, 3.9 s |
| 161,000 | 203 MiB | 719 MiB | One handoff in 5 s |

A leaf has 96 MiB. Each link of a broker, standby links included, receives all grants and builds its own trees of about 180 bytes for each.
The relays kept changing parents in these runs, and each new link repeats that work. So the limit is the brokers', and the members' memory says nothing about it.

Brokers get no quotas. From level 7, grants and quotas therefore have 1 MiB each, which doubles the jobs with a quota to 40,000 and adds nothing to a broker's worst case.
More needed a leaf that holds fewer.

## Grants: only a leaf's own users

| Option | Verdict |
|---|---|
| A compact policy that links share | Not built. Each new link would still transfer all grants: 4 MB for each of a dead relay's 110 leaves, four links each |
| Single grants on demand | Not built. Listing a user's grants, "any grant", and the start version of nested grants all need more than one |
| All grants of the users who connect | **Chosen.** Every check stays as it was. One user keeps the limit of 1 MiB |

The list of users cannot be in `Hello`, which release 0.8.0 parses strictly. It follows the `Welcome`, and the parent withholds announcements until then.
A user's first connection to a leaf waits one round trip to the parent, and needs no majority.

A watch's feed records which of its steps precede a grant. A leaf that lacked the grant when it added the step would have named a key that was deleted before it, so a new user recomputes that.

The same nine nodes on two cores, with 155,000 grants and quotas of 400 users, and about 120 handoffs a second of one of them (one run):

| Peak of a leaf | Peak of a relay | Handoff p50, p99, slowest | With a change of leader |
|---|---|---|---|
| 25 to 29 MiB | 360 and 470 MiB | 1.4, 15, 184 ms | 2.0, 20, 407 ms |

A relay still holds all grants for each link, so the limit stops growing at 4 MiB. At that size each relay receives 4 MB from a new leader, which was not run with many relays.
