# Arrivals that end with their callers

This replaces the section "Timeouts" of [barrier-rounds.md](barrier-rounds.md).

## Problem
A round was a bitset with one deadline. Four wrong results followed, which `test/e2e/barrier_test.go` covers.

1. A killed rank stayed counted, and released the job's next attempt.
2. A session's unresolved round took any completion after its position, also another job's. The Redis gateway shares
   one session among all jobs of a user. A Go session or a session file that outlived a job had the same fault.
3. A resent Redis command joined the next round if its first copy had completed the previous one.
4. A wait was a series of one-minute arrivals. The round closed between two of them and lost its floor.

## Keeping an arrival alive
The options were decided by counterexample; only the last was built.

| Option | Why not |
|---|---|
| Each hop withdraws what a closed connection carried | A change of parents withdraws live ranks |
| A deadline for each rank, and a command that clears ranks | A late withdrawal clears the rank's successor, and a late arrival revives a dead one |
| Each broker sends its whole set with a sequence number | Quadratic in the ranks of a broker that arrive one by one |
| Each broker has a set that only grows within an epoch | Chosen: additions are deltas, and any order or repetition gives the same state |

A round of under 3 s sends the same messages as before, with about 7 more bytes for each rank.
`BenchmarkLargeBarrier` (200,000 ranks, 4,000 holds, 40 published entries, encoding included) takes 37 ms. The bitset
took 10 ms for 248,000 ranks. Each is one run on a shared machine.

Withdrawal makes any gap in a wait harmful. If each of 200,000 ranks is absent for 5 ms a minute, 16 are absent on
average, and the round never completes. So a client sends its whole timeout, a broker bridges the one-minute arrivals
of 0.3.0, and a pipeline withdraws its first attempt only after the blocking call that continues it.

## Whose outcome it is
Recording the callers that left is cheaper than recording those that counted, but wrong: a call that crashed before it
arrived left nothing. So each outcome has a record of its callers, at 8 bytes each. These have their own budget, because
40 rounds of 200,000 ranks would otherwise evict every outcome.

## Redis
A step number is not an identity. A job that restarts sends step 1 again, and that cannot be told from a resend, not even
after a prefix deletion, since a released peer may delete the prefix before the resend. The option `ID` therefore takes
a unique string, and refuses a short one. Its lookup is one request for each rank, which no hop merges.

Requiring `ID` would break every existing program. A call without one is provisional instead: its round completes only
after its broker answers a challenge. What remains is a connection that fails between that answer and the reply.
