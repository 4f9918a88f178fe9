# Promise check of 0.9.0: clients, launchers and rates

A model that did not write the changes ran these checks, with real processes on a loaded machine. It also wrote the fixes, which nobody else has tested.
The checks began at "journal: record the tail's stages at peak, and the attempts on polling and saturate", and ended just after the last fix below. None showed a lost write or a wrong answer.

## Runs

| Part | Counts | Result |
|---|---|---|
| Batches of chunked values through Python. A proxy reordered, repeated, dropped and cut replies, or replaced them by errors. Signals canceled calls, and nodes were killed and paused | 2 runs, one with ASan and UBSan: 74 faults, 5,419 verified snapshots of 120 values, 1,617 cancellations | Passed. A planted flipped bit was caught 70 times |
| 3,000 threads that list 320 chunked values at once | 1 run with each client | All correct, in 23 s, and in 114 s with the client of 0.8.0 |
| `torch.Store` through three brokers, beside `TCPStore` | 3,722 random calls, 30 reads of a deleted key through a resumed broker, 12 group agreements with a restart each | No difference, stale read or disagreement |
| `exec` with the helper, and `lease run`: orphans, daemons and a chain of forks, with and without an inherited child | 90 jobs | Each orphan and daemon got SIGTERM, and no descendant outlived its job |
| Open MPI 4 and 5, MPICH 4 and 5: 3, 8 and 11 ranks on one or two nodes, ranks under `taskset`, a user's `HWLOC_SYNTHETIC` | 20 jobs with each build | The same affinity and `MPI_Comm_split_type` as before the shared topology |
| A grant's rate with streams, occasional commits and fences together | 1,399 of 1,400 allowed commits | The rate held, but **short timeouts starved** |
| The default limit, with three streams and a light user | 2 runs with each build | The streams got equal shares, and the light user's median was 1.5 to 2.6 ms, against 1.8 to 2.3 ms in an idle store |
| [The earlier load](promise-check-0.9.0-buffers.md) with a heavy user, after the fix | 19 faults, 505,944 writes | Passed |
| `member replace` of a leader, a dead voter, and a live, dead or demoted spare | 6 replacements, 3,006 commits | None lost or repeated. The longest gap was 0.43 s |
| `rootcast demo`, and [the regression scripts](leads.md#the-regression-scripts-of-040) | | Passed, and no regression |

Three runs ended in errors of their own scripts, and were repeated. The first comparison of MPI jobs had the wrong release of the old helper.

## Short timeouts starved under a rate

"server: reserve no time after a queue's commits have timed out" let a broker reserve only until its present commits timed out. Brokers with longer timeouts kept the rate reserved beyond that.
These are the commits in 7 s of the one broker with short timeouts, beside three whose timeouts were 10 s:

| Rate, and its timeout | Before that commit | After it | Fixed |
|---|---|---|---|
| 4, 1 s | 6 | 0 | 4 |
| 10, 0.3 s | 18 | 0 | 14 |
| 1,000, 50 ms | 173 | 0 | 308 |

The fix has three steps. The figure is the worst of `TestManyBrokersGetTheWholeOfALowRate`, of 120 allowed commits:

| Step | Commits |
|---|---|
| A queue whose commits have kept arriving expects them for as long again, and so may reserve later times. That alone ends the starvation | 45 |
| An empty queue keeps its reservation until that ends, because the caller of a failed commit soon sends another | 102 |
| A commit fails as soon as it is too late to send, and not at the reserved time, so its successor is there in time | 119 |

**The cost:** a caller that pauses between calls can leave a reservation unused. In a simulation with 40 such brokers, rates of 4 and 20, and pauses of up to 1 s, 7 of 25 settings used 65 to 86% of the rate, against 3 with 65 to 88% before.
Rejected without a trial: a plain revert, with which callers that never return waste every late reservation, and a shorter horizon for all brokers, which makes thousands of them poll the leader.

## Two messages

- `watch --timeout` reported no reply from a healthy broker. Its polls get shorter until the deadline interrupts one. If the broker answered the previous one, the Go client now returns `ErrNotFresh`, as C and Python do.
- While a restore was being undone, `status` said that recovery awaited whichever member had answered, even a spare. Such a member names itself because its store was replaced. The table now gives the next step instead, and `--json` is unchanged.

## Edited tests

All were read. None is weaker in what it checks.

| Edit | Verdict |
|---|---|
| `test_busy_call_is_canceled` | Without the cancellation, the call took 68 s, against the limit of 25 s |
| `test_concurrent_read_of_watch_is_refused` | Its hook moved to the caller of the deleted function, within the same guard |
| `checker.LockScript` | The same rules, now also for C and Python. The fault runner revokes a lock's lease by a commit, so it no longer calls `Lease.Revoke` there |
| The TTL of an unconfirmed lease; the drivers' sessions and allgather groups | They only add rules and load |
| No new barrier round while the load stops | A round that has a waiter still gets its other ranks |
| The five scenarios with shared proxies and writers | The same rates, sizes, timing and conditions |

## Not covered

A cpuset cgroup, GPUs and several real machines for MPI. The C library's batches were called only through Python. The new errors of `Lock` were only read.
