# `force-recover` continued a repeated bootstrap

- **Found by:** a model testing recovery and restores.
- **Symptom:** In a store that had been restored, the command continued the empty state of a member that was bootstrapped again, and every other member discarded the data.
- **Cause:** A provisional disk has a checkpoint, so it counted as a log. Logs of different stores were compared only by generation, which was 0 for both.
- **Fix:** `Disk.HasLog` excludes a provisional disk, in the refusal, in the order of logs and in `status`.
- **Cost:** None.
- **Tests:** `TestForcedRecoveryDoesNotResumeProvisionalDisk`, and `TestModelNeedsLineage`, which finds the case in 7 steps with the old order.
