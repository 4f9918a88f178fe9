# A forced recovery counts a former voter that was a plain learner during a removal

- **Found by:** a model as tester.
- **Symptom.** As in [the earlier bug](force-recover-counts-demoted-learner.md), but `member add kv1 --spare` follows the two removals. `force-recover` exits with 0 beside a serving majority, whose confirmed writes are lost.
- **Cause.** `recordLostVotes` skips the plain learners of the cluster file, and `computeMinVoterCount` ignores such a name only while it keeps that role.
- **Fix.** A plain learner gets that record too.
- **Test:** the scenario of this name.
