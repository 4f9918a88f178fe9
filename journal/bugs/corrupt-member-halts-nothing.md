# A corrupt member's commit halts no store that lacks it

- **Found by:** a model, in a simulated cluster.
- **Symptom.** Two voters resume on old disks while a member with a corrupt checkpoint is down. It returns and retains its files, but the store continues under its ID without that member's commits.
- **Cause.** Only the member compared histories, with the leader's appends. An emptied member gets a checkpoint instead.
- **Fix.** Its polls carry the committed entry that it has found. A receiver halts the store if the committed part of its own log conflicts with that. Release 0.9.0 drops the field.
- **Test.** `TestCorruptMemberHaltsOnlyMajorityThatLacksItsCommit`, which also requires that a power loss with one corrupt disk halts nothing.
- **Cost.** One lookup of a term for each such poll.
- **Open.** Once all voters have compacted that index, nothing on their disks tells this history from a harmless power loss, from which one corrupt disk must recover unaided. The store continues, and the files stay in quarantine, with a warning. The test's case "compacted history" asserts that.

| Option for that case | Why it was not built |
|---|---|
| Halt whenever the files are retained | The test's case "power loss" would halt, with one bad disk |
| Compare timelines | They hold versions, and the corrupt directory gives a term and an index |
| Add the term and the index to each timeline | Possible, as a change of the replicated state. It misses a loss of a few entries, since a timeline starts after its leader's empty entry. A restore inherits timelines but restarts the terms, so a mistake there halts a healthy store |
