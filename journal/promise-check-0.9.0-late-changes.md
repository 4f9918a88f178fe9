# Promise check of 0.9.0: the late changes

A model that did not write the changes reviewed the tests and ran the checks. It then wrote the fix of its one find, which nobody else has tested.

## Changed tests

None hides a bug.

| Test | Verdict |
|---|---|
| The rejoin model's liveness rule | Weaker than when spares were added, for safety: a damaged and a rebooted disk together await the spares. It demands all that it did in 0.8.0. Real processes recovered past a dead spare after an empty disk, three reboots, or an empty disk and two restarts |
| `TestCheckpointsKeepUnchangedPartsAcrossRestart` | Weaker for a valid reason: 4 more files instead of 2. The limits on rewritten bytes and kept files are unchanged |
| `TestRateCoversEveryWritePath` | Weaker for a documented reason: 4 bursts instead of 2, since a follower counts separately. With 90 calls, a doubled rate is still past the limit |
| `TestBurstOfFetchesIsNotHedged` | As strict: the same burst reaches the relay |
| `TestBrokerLeavesParentThatAcceptsNoBulkLink` | Stricter: it adds the count without a bulk link |
| `TestCommitsGoStraightToReachableLeader`, `TestCertificateRolesAreEnforced` | As strict: only the setup changed |
| The simulation's final cancellation of allgathers | As strict: a released call must now finish its read |
| `async-modex-in-file-is-not-refused` | Stricter: correct results, the effective setting, and two refusals |
| The Redis gateway's tests | The deleted unit tests were of the replaced design. The scenarios remain, and an earlier review restored three tests. Judged from the test names and that commit only |
| `test_busy_call_is_canceled` | As strict: uncanceled, its call takes over 60 s, and the limit is 25 s |
| `segments_test.go` | Was weaker: two tests kept the earlier window. With the default the read takes 8.35 round trips, not 8. The timed one now runs with both |
| The checker's `version-gap` | Weaker for a valid reason: an allgather hides its versions, so each excuses 6. That blunts the rule in a quarter of the simulated schedules, and not in the fault runner |
| The overload loads without the client's call limit | Stricter, and the limited load remains |
| The load simulation's two overload tests | As strict: their earlier form passes too, and the removed period asserted nothing |
| `TestLeaderPacesAMassExpiry`, `TestEmptySlabsAreFreeUnderRlimit` | Replaced with the rules that they asserted. The successors assert the new rules |

## Runs

Real processes ran in network namespaces, on a loaded machine. Each data filesystem of a disk run was an image inside a second filesystem. Freezing that one blocked `fdatasync`, and a power loss restored the frozen image.
Except beside the command line and Redis, clients recorded transactions, reads, watches, leases and barriers for the [operations check's](promise-check-0.9.0-operations.md) checker.
That checker passed `acknowledge-before-sync` at first, because the store lost its ID too. It now counts stores. Planted violations were also caught in the checks of expiry, fences, session files and Redis.

| Check | Counts | Result |
|---|---|---|
| Slow, hung, full and failing disks, and power losses. 3 or 5 voters, with and without a spare | 5 runs, 99 faults, 92,745 commits. One had the race detector | Passed. A hung leader handed over in about 1.2 s |
| Mass expiry with kills, pauses and handovers, beside overwrites and prefix deletions | 6 expiries of 60,000 leases with 4 keys, and 2 of 12,000 with the race detector | No key ended early or stayed, and no lease was split |
| Slow links and CPUs of leaders, followers and relays | 4 runs, 1.78M commits, the last with the fix | No violation. [One retransmission ended a handover](bugs/retransmission-ends-handover.md) |
| Relays that are cut off, dead or paused | 2 runs of 7 faults, before and after the leaves' new rule | No write failed |
| Fences of 900 ranks at a rate of 300, with slow disks, kills and power losses | 32 rounds | Passed. A round took 3.1 to 3.5 s with syncs of 0.4 s, and 2.2 s at least across kills of the leader |
| Backup, restore and forced recovery with a rate, a spare and a denial | 3 restores, 1 forced recovery, 29,141 commits | The rate stayed at 99 to 101 of 100, and the broker stayed denied |
| Session files, shared, with killed commands | 6,076 commands, 334 barrier rounds, 23 faults | No stale read, repeated add or early release |
| redis-py 4.3.4, node-redis 6.4 and ioredis 6.2 | 2 runs, 1.15M commands, 44 faults | Passed, but for one documented split of a node-redis pipeline after a connection reset |
| The fault runner | Seeds 7001 to 7024 | Passed |

## Observations

- When all relays are cut off, a leaf's write takes up to 4.4 s, where it took 1.8 s before the leaves waited for their relays. A Redis command times out at 4 s.
- The leaves then stay on the members for about 32 s, as in 0.8.0.
- By design, a leader stays for 20 s after two recent changes, and four times longer after each further one. With a slow link the store then committed 205 a second instead of 8,000.
- A command that a signal ends while it saves its session can leave a temporary file beside it.
- `restore` and `force-recover` wait 8 s for a denied broker, and advise copying the cluster file to it.
- On a cold broker, a Python `get_many` of 300 values of 4 KB takes a round trip for each.

Not tested: redis-py 5 or later, packet loss and added delay between members, and the default limit on a heavy user.
