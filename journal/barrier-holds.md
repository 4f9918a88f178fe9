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

## The rules in release 0.9.0

An **arrival set** is the list of one broker's callers that wait at one round. The broker records it in the state machine, under an epoch number. Within an epoch an arrival set only
grows. When a caller leaves, the broker sends the rest under a higher epoch, and the state machine ignores lower ones. The
broker repeats its arrival set every 3 s and after an error, and an arrival set expires after 10 s of log time. Each hop concatenates
its children's arrival sets and keeps nothing else, so an arrival set can take any path. An emptied arrival set stays for 30 minutes, or until
its round's memory is needed.

A broker sends the first arrival of a round at once, and spaces later calls by a quarter of the round's age, up to a few milliseconds, or 50 ms for a million ranks. A relay delays only barriers of more than 256 ranks.

Each call has a random ticket, and the end of a round records the tickets that counted. A resumed call looks its own up in all
later rounds, of which Bloom filters skip most. The ticket of a call with an ID is 64 bits of its hash.
A Redis call without an ID cannot be resumed, so its arrival set is *provisional*: once every rank has arrived, the state machine
empties such arrival sets, and completes the round when their brokers have sent them again. An election makes every arrival set provisional
until its next renewal, because no withdrawal could be logged without a leader.

A barrier's replies carry *barrier time*: log time, plus the leader's pauses, plus 10 s for each election. A broker copies the last one into each arrival set, as a lower bound on when it sent that.
An arrival set whose time is 10 s old is provisional too. So the first round on a store that was idle for 10 s takes one more commit.

### Fences

A broker packs the transactions of one barrier and user into **merged commits**, which travel like any small commit, but are not hedged. The state machine applies each *part* at its own
version, and records one manifest of their hashes. Its reply has the barrier's position, with which the broker adds the applied parts' ranks to its arrival set.
If a round has ended since the version that a part's client knew, its call may be over, so that client must arrive itself.
A part's retry is an ordinary commit through any broker, and finds the manifest in an index of the hashes, which each member derives. A part is looked up only if such a retry may have preceded it.
A refused part is sent again alone, which yields its error. internal/model/wire/fence.go describes the client's side.
