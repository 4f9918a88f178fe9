# A simulated burst outlasts the healing of the faults

- **Found by:** a model running more seeds. Seeds 212 and 418 of `TestSchedulesWithBursts` failed, of seeds 200 to 529.
- **Symptom:** A commit that began under 0.1 s after the healing ended as `outcome unknown`, below the deduplication horizon. The checker requires such a call to succeed.
- **Cause, traced in seed 212:** The last burst still filled the send windows of two brokers, and the commit waited 1 s in each. Its first attempt timed out, and the retry was past the schedule's window of 32 commit records. No commit was lost, and the error is correct.
  `startBursts` stops new bursts at the healing for this reason, but nothing waits for the queued ones.
- **Open.** A longer first attempt for such a commit [was tried and undone](restored-test-checks.md#commits-behind-a-burst), because it changed the test's timing.
