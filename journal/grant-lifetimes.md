# Access begins and ends with its grant

## Problem

A grant had no lifetime. The next user of a prefix read the previous user's deleted values from retained snapshots. A revoked
user with any other grant could still renew or revoke a lease, and so keep or delete its keys. The quota of `grant --quota`
stayed after `revoke`, and filled the policy after about 21,000 jobs.

## Data from before a grant

A grant records the version since which its user can read the prefix. A change of its mode, or a grant within one that the user
has, keeps that version. The first server enforces it.

| Way to older data | Rule |
|---|---|
| Exact read, key wait, listing, large value, pin | `ErrSnapshotExpired` below the start |
| Any other read, which may share the reply to an older request | Its minimum version is raised to the start |
| Watch from an old token | `ErrSnapshotExpired`, which every client release answers with a reset |
| Watch with `Until` below `Since`, which compares backward and returns old values | The lower of the two counts |
| A feed's step that spans a deletion and the grant, which names the deleted key | The watcher compares snapshots |
| `IfUnchangedSince` with an old version, which shows that a key existed | `ErrSnapshotExpired` |
| The recorded reply of a commit with full access, for whoever knows its ID | `ErrOutcomeUnknown` if it precedes the start |

`ErrPermissionDenied` was rejected for old snapshots: it would end a watch or a transfer that can continue from a newer one.
Grants from before feature level 3 start at version 0. So do all grants below a broker of revision 0.

## Leases and TTLs after a revocation

| Option | Verdict |
|---|---|
| Detach the keys | Rejected: a killed job's keys and locks would stay forever |
| Delete the keys | Rejected: a lock would vanish while its holder's lease is valid |
| Give the keys the lease's current deadline | Rejected for the same reason, and because `revoke` would visit every key |
| Refuse the user's renewal and revocation while the lease holds a key that it may not write | Chosen |

The holder learns of the loss before the keys are deleted, all keys still go at one version, and nothing is stored. The cost is that a
lease which spans two jobs ends with the first, unless that job's keys are deleted before its grant is revoked. An add or an append used
to keep any lifetime, so the previous user's TTL deleted the next user's data. It now removes a lifetime whose user has lost the grant.

## Barriers after a revocation

An arrival carries no user into the log, and the broker relied on the client to read at Latest first. The broker now confirms the policy itself,
at one more ReadIndex for a restricted user's barrier. An arrival that already waits fails when its broker learns of the revocation.
Aborting every round under the prefix in the log was rejected, since that also aborts the barriers of root and of other users.

## Quotas

A quota that is created in the same command as a grant of its prefix ends with the last grant within that prefix. Removing every quota
with the last grant was rejected: a temporary grant of `job/` would remove the limit of all jobs. Release 0.3.0 did not record how a quota
was made, so its quotas stay.

A policy command copies and hashes the whole policy. `BenchmarkJobTurnover` starts one job and ends another, in two commands.
Four processors of a shared, busy machine, two runs each, not alternated:

| Running jobs | Time for each job |
|---|---|
| 0 | 9, 10 µs |
| 1,000 | 0.57, 0.61 ms |
| 10,000 | 8.3, 8.9 ms |
| 10,000, after reserving the copy and the encoding at their final size | 5.1, 4.6 ms |

The checksum takes 60% of the rest. A command holds up to 1,024 changes, which share the copy and the checksum, so a scheduler
with many running jobs should batch. Otherwise the policy needs a persistent tree and a checksum that is a sum.

## Unmapped users

In a user namespace, `SO_PEERCRED` reports the overflow UID for every user without a mapping. Nothing on the socket separates them
from a real user with that ID. Unless `uid_map` covers all IDs, a broker refuses to run as that ID, and refuses its clients even if it has a grant.
