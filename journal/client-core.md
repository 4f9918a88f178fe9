# One client core

## Problem

The simulation shared only backoff and the commit rules with `client/`. Its reads, listings, barriers and watches were a second
implementation, so no bug in those of the real client could fail a schedule. The copies had diverged: the simulated watch reset its
state where the real one computes differences. `Pipeline` had a third copy of the barrier sequence and of the end of a read.

## Options

| Option | Outcome |
|---|---|
| Every call as a state machine | Not built. Listings, watches and `Follow` are nested loops that call back into the consumer, and each would need explicit states |
| `client/` in a `testing/synctest` bubble | Not built. The order of goroutines does not depend on a seed |
| **Blocking code over an `Environment`** | A simulated client already runs in a coroutine, so it can block. The code keeps its shape |

Only `Pipeline` cannot block, and only in a call's first attempt. Commits, barriers and point reads therefore expose an attempt as
two steps, which prepare the request and apply the reply. Blocking commits and barriers loop over the same steps. A pipelined read ends in
`ApplyReadReply`, which a quarter of the simulation's point reads use.

Sockets, the watchdog, the timers of leases and of the missing-ranks query, option validation and the segments of a `Batch` stay in `client/`.
`internal/client/retry` keeps backoff and timeouts, which `internal/harness/loadsim` also uses.

The simulator's variations need no switch in the core. Its transport shortens listing pages and marks arrivals as provisional, and its `Sleep` cancels retries.

## Planted bugs

Each was one edit in `internal/client/clientcore`. The counts are failed schedules among the 200 of `TestSchedules`, or for values among 244, with bursts and slow machines.

| Bug | Failed schedules |
|---|---|
| A read ignores the session's token | 194 |
| A new session does not read at Latest | 80 |
| A pipelined read does not raise the token | 9 |
| An uncertain commit is retried with a new ID | 126 |
| Later pages of a listing are not read at the first page's version | 164 |
| A released barrier round stays unresolved | 56 |
| A watch that resumes from the whole state omits deletions | 67 |
| The last byte of a value page is not copied | 233 |
| The error of a value page is dropped | **0** |

The last is a gap in the schedules. The likely cause, not verified, is that a page request follows its read so closely that it almost never fails for good.

## Effect on the simulation

Every seed gives a new history. Seeds 200 to 2,199, with the usual shares of the other variants, pass. The four mutations that were first caught
at a late seed are caught about as often as before:

| Mutation | Schedules | Failed before | Failed after |
|---|---|---|---|
| `acknowledge-before-sync` | 400 | 143 | 148 |
| `stale-leader-latest` | 200 | 7 | 4 |
| `ignore-hedged-commit` | 200 | 4 | 8 |
| `keep-filtered-cache` | 200 | 25 | 22 |

## Allocations

`testing.AllocsPerRun` against a broker in another process, with a deadline on the context. Nothing was timed.

| Calls | Before | After |
|---|---|---|
| `Get`, `GetMany`, `WaitForKey`, `Batch.Read` | 3, 4, 7, 3 | the same |
| `Get` and `GetFrom` of 100 kB | 19, 15 | the same |
| `Put`, `StreamCommit` | 4, 51 | the same |
| `Snapshot`, first batch of `Watch` | 19, 18 | the same |
| `List`, with a pin, `ListKeyPage` | 16, 41, 17 | 16, 39, 16 |
| `Barrier`, `BarrierWithID` | 16, 14 | 14, 12 |
| Pipelined read, commit, barrier | 0, 0, 6 | 0, 0, 5 |

A session has one more pointer, which moves it from the 48-byte size class to the 64-byte one.

## Deleted

`Status` and `SurveyBrokers` had an error message for a broker that does not know the request. Release 0.3.0 knows both. Commit e61866b is the last
that has it, and the simulator's own client.
