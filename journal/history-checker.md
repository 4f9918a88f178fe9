# History checker

## Problem
Fault runs produce up to a million operations, many with unknown outcomes, from several processes with unrelated clocks.
The checker must decide every promise exactly, in seconds, and say which one broke.

## Options
| Option | Verdict |
|---|---|
| A linearizability search | Not built. Each unknown commit stays concurrent with all that follows, multi-key transactions prevent splitting by key, and most freshness modes are not linearizable |
| Trust the versions in replies, and guess the unknown commits from values | Not built. An overwritten or deleted value leaves no evidence, so lost and repeated writes can hide |
| A marker key in every transaction, and a final listing | Chosen |

The final listing gives each transaction's version, or shows that it never applied. So there is one candidate order, and
one replay on a model checks every read, condition and sum. Real-time rules need only the highest version that each
clock and each session knew at each moment.

`BenchmarkCheck` checks 1M operations in 5.1 s (one run, on a shared and loaded 32-core machine).

## Details that were not obvious
- If every marker were an add, which counts repeats, no transaction would take the members' path for blind writes. Half
  of the markers are puts. A repeated put shows as a marker with the wrong version, or as a gap.
- A barrier completion takes a version, and all of its replies can be lost. Such a completion needs a failed call of
  every rank, which bounds how many gaps a name can explain.
- A rank's call can return a completion that preceded it, if the rank's previous call timed out. So each completion is
  matched with one distinct call of each rank, failed calls included.
- A simulated clock does not advance between a reply and the session's next call. Equal times would make the calls look
  concurrent and turn the session rules off, so the recorder's times strictly increase.
- An empty listing has no entry and so no token. It must match some version between its freshness bound and the first
  commit that began after it ended. Skipping it would miss a broker that answers with success and no data.

## Locks
`Lock` commits without a marker, and its keys expire at versions that no client learns, so the model omits them. The rules use the holders alone, sorted by fencing token.
A holder certainly holds until it starts to unlock or revoke, or until a TTL after its last recorded renewal. The client's background renewals are not recorded, and
`Lease.Err` is under test, so each holder renews once itself. Comparing the order of the calls' returns would raise false alarms: a holder can be descheduled past its lease before its return is recorded.
A failed `Lock` or `Unlock` continues in the background, so each explains up to two unobserved versions.
The load first recorded `GrantLease` as one commit. On a starved machine its lease of 1 s expired before the call's own first renewal, which broke the rule `progress` without a bug. They are now two calls.

Seeds 1 to 40 passed. The first 16 had 26 to 167 acquisitions each. Two bugs were planted in the client, and both seeds of each failed: one contender in eight ignores its predecessor
(`lock-exclusion`, `lock-order`, `lock-handover`), and the fencing token is the lease's ID (those and `version-reused`).

`LockScript` now generates these calls for Go, the simulation and the C and Python drivers, so all three clients contend for one lock. In place of the recorded first renewal, the first `Lock` resumes the lease.
A driver's `Lock` has the 4 s beyond its timeout that the C library may take to join and leave the queue.

## Followers
An entry of `FollowSequence` must be the first key after the previous one in its own snapshot, which is a listing with a limit of 1. It follows the workload's queue, whose keys are moved away meanwhile.
An entry of `Follow` must complete the whole value. A wrong report that a value was replaced is not detected, and a sequence's follower need not make progress.

The drivers also gained `Allgather` and both followers, and a lease's second key is now often attached by a move or a copy.
Three bugs were planted in the C library together, and seed 22 showed each: a contender ignores its predecessor, a follower drops a batch's first key, and an allgather truncates a value.
Of seeds 1 to 20, seed 17 found a real one: `rootcast_lock` returned `ROOTCAST_CANCELED` if its lease ended before a broker took its commit. After the fix, that seed and seeds 21 to 32 passed.

## Evidence
Each rule has a scripted history that violates it, and the test asserts the exact set of violated rules. The
workload also runs on the real state machine, with lost requests and replies: 800 seeds of 3,000 operations gave no
false alarm, and four deliberate store bugs are each caught.

## Limits
- The bound on unobserved completions is a count. A run with many failed barrier calls could hide a gap behind it.
- Operations of different clocks are related only through tokens, so Latest is checked within each process.
- A run that changes the store ID, as a forced recovery does, is reported as a violation.
