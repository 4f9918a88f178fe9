# A corrupt member's commit halts no store that lacks it

- **Found by:** a model, in a simulated cluster.
- **Symptom.** Two voters resume on old disks while a member with a corrupt checkpoint is down. It returns and retains its files, but the store continues under its ID without that member's commits.
- **Cause.** Only the member compared histories, with the leader's appends. An emptied member gets a checkpoint instead.
- **Fix.** Its polls carry the committed entry that it has found. A receiver halts the store if the committed part of its own log conflicts with that. Release 0.9.0 drops the field.
- **Test.** `TestCorruptMemberHaltsOnlyMajorityThatLacksItsCommit`, which also requires that a power loss with one corrupt disk halts nothing.
- **Cost.** One lookup of a term for each such poll.
- **Limit.** Once all voters have compacted that index, their files equal those after a harmless power loss, from which one corrupt disk must recover unaided. The files stay in quarantine, with a warning. The test's case "compacted history" shows it.
  Timelines do not help: the corrupt directory gives a term and an index, and they hold versions.
