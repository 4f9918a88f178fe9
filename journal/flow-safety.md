# Safety check of flow control

A review of hedges, moves, held appends, staging and handovers, by someone who did not write them, and the tests that came of it.

## Bugs found and fixed

None gave a wrong answer.

| Bug | Effect | Test |
|---|---|---|
| Only new fetches and won hedges started a round of probes | A relay stayed with a parent that sent only heartbeats: further reads joined the open fetch or waited for the window | `TestRelayLeavesParentThatSendsOnlyHeartbeats` |
| A voter that answered heartbeats counted as current | With its disk stalled, commits waited for the lagging voter's whole backlog at the least credit: 1.4 s for 800 KB at a round trip of 40 ms. A commit that is 250 ms late now lifts the credit | `TestCreditDoesNotDelayAFollowerThatCommitsNeed` |
| A leaf copied every commit for a hedge | The memory budget omits commit bodies, so behind a stalled relay all pending bytes were unaccounted. The copies now have 1 MiB | `TestCopiesOfCommitsAreBounded` |

## Checked and found correct

- **Hedged reads.** A hedge asks for all keys at the fetch's version, so it is one snapshot. It fills no cache. The parent's late reply
  uses copies of the keys; without that copy a scripted test fails.
- **Grants.** A hedge counts only under an equal policy version, and the fetch's version includes the grant's start. A hedged commit carries its user.
  The simulation has no grants, so only scripted tests cover these.
- **Hedged commits.** Both calls have one ID. After a hedge, anything but a recorded outcome is reported as unknown.
- **Stores and the cluster file.** No hedge goes to another store or to a relay that is no longer listed.
- **Held appends.** To Raft they are delayed or lost messages. They are dropped with the leader or the link, and their entries are immutable.
- **Staging.** Only the last fragment applies a commit, so a refusal before it is true. Wrong guess: that a membership change discards
  the fragments as a new leader's entry does. It is applied as an entry with a header.
- **Release 0.3.0** ignores `IsStandby`, sends copies only to peers that ask, and is sent no echo or fragment.

## Deliberate bugs

| Name | What it took to catch it |
|---|---|
| `hedge-without-version` | On real processes, a standby that lags while the parent is slow. A slow relay alone gave 1 violation in 3 faults; a follower cut from the leader gives dozens |
| `ignore-hedged-commit` | 200 schedules missed it, because the client's retry finds the recorded outcome. Calls now also end after a failed attempt. On real processes the relay stalls in pulses, so that no retry is in flight at the deadline |
| `keep-filtered-cache` | A slow relay |
| `drop-staged-fragments` | Restarts between fragments. On real processes, 5 runs with values of up to 108 KiB missed it; values of up to 3 MiB and restarts of followers show it in the first |

## Runs

All passed: 2,000 default schedules, 1,200 with slow machines (800 of them before the fixes), 440 of the other kinds, the rolling upgrade from 0.3.0 under load,
and 8 fault runs that mix both releases. The first 800 with slow machines had 6,946 won hedges of reads and 839 of commits, 1,538 moves,
305 handovers, held appends in 509 schedules, and an election during a staged commit in 678.

## Left as it is

- Quiet relays left a lagging or paused follower later than in 0.3.0. [That is fixed](parent-choice.md#quiet-relays).
- A leaf's probe asks for no version, and a move to a faster parent skips the check of versions. A leaf can so move to a relay that lags.
- With three levels of brokers, a commit and its hedge can meet at one relay. The first call then fails as unknown, and the client retries.
- Below `LevelIsolation`, as in a rolling upgrade, large commits are not staged and have no election grace.
