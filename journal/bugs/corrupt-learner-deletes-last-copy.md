# A learner with a corrupt checkpoint deletes the last copy of a commit

- **Found by:** a model, by reading. Another reproduced it in a simulated cluster, and not with real processes.
- **Symptom.** While a learner is down with a corrupt checkpoint, two of three voters restart on old disks, and the store resumes without its last commits. The learner returns, joins, and deletes the only log that has them.
- **Cause.** `joinStore` took any recovered majority as proof that the store has the directory's commits.
- **Fix.** A voter vouches only if its log ends in no later epoch than the directory's last commit. Otherwise the files stay in `quarantine-N/`.
- **Test:** `TestCorruptMemberHaltsOnlyMajorityThatLacksItsCommit`.
- **Cost.** An operator also deletes the quarantine if any member recovered while the corrupt one was down.
- **Later fix.** The store now [halts for this loss](corrupt-member-halts-nothing.md) too.
