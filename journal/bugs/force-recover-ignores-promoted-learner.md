# A forced recovery ignores a learner that has replaced a voter

- **Found by:** a model as tester.
- **Symptom.** kv1 and the learner kv4 are down, and `member replace kv1 kv4` times out. The leader completes the replacement when kv4 returns. Later kv1 returns, kv2 loses its disk, and both are cut off from kv3 and kv4, which serve.
  `member force-recover` continues the log of kv1. Both stores confirm commits, and all since kv1 went down are lost.
- **Cause.** `prepareReplacement` writes the old member's role to the cluster file only for a successor that is not yet listed. So kv4 keeps `learner = true` until the command succeeds.
  `checkReports` does not count a silent learner, so kv1 and kv2 pass as two of three voters.
- **Fix:** `member replace`, and `member add --spare`, write a listed learner's future role to the file before their request.
- **Test:** the scenario of this name.
