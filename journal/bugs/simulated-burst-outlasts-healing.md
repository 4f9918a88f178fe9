# A simulated burst outlasts the healing of the faults

- **Found by:** a model running more seeds. Seeds 212 and 418 of `TestSchedulesWithBursts` failed, of seeds 200 to 529.
- **Symptom:** A commit that began under 0.1 s after the healing ended as `outcome unknown`, below the deduplication horizon. The checker requires such a call to succeed.
- **Cause, traced in seed 212:** The last burst still filled the send windows of two brokers, and the commit waited 1 s in each. Its first attempt timed out, and the retry was past the schedule's window of 32 commit records. No commit was lost, and the error is correct.
  `startBursts` stops new bursts at the healing for this reason, but nothing waits for the queued ones.
- **Open.** A longer first attempt for such a commit [was tried and undone](../restored-test-checks.md#commits-behind-a-burst), because it changed the test's timing.

## At release 0.7.0

| Test | Seeds | Failed |
|---|---|---|
| `TestSchedulesWithBursts` | 0 to 1,999 | 1661. Seeds 212, 418 and 898 draw other schedules now |
| `TestSchedules` | 200 to 999 | None |
| `TestSchedulesWithSlowMachines` | 40 to 539 | None |
| `TestMembershipChanges` | 1,000 to 1,499 | None |
| `TestInterruptedChanges` | 20 to 519 | None |

Seed 1661 has the same cause. A burst began 0.4 s before the healing. The schedule had lowered a relay's least send window from 32 to 1, so the window shrank to a few commits, and they queued for up to 3 s.
Three healed commits timed out after 2 s, and their retries were below the horizon. The seed passes if the least window is 32 from the healing on. It also passes with a longer first attempt, so no commit or reply was lost.

The test is unchanged. A replacement would have to accept a first attempt of over 2 s behind a burst, and only that limit detects a late reply to a queued commit.

## At release 0.10.0

Seed 1661 passes. Of 0 to 1,999, seeds 212, 1393 and 1527 fail, and 36 did a few commits earlier. Each failed commit began within 0.4 s of the healing, while a burst from before it overran the 32 records.
In each trace a hedged attempt ended as unknown, and the final error says that the commit is below the horizon. That is correct, and the default window lasts 52 s at the peak rate.

A broker could do better: if the hedge's reply is below the horizon too, neither call has applied the commit. It waits for the hedge only after a refusal. That was not changed, and neither was the test.
