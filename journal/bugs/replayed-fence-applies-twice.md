# A replayed fence applied its writes again

- **Found by:** a model testing with a proxy that sends a connection's bytes again. The fence's put overwrote a later commit.
- **Cause.** A part was compared with the records of ordinary commits, but not with the manifests of merged ones. A refused part left no record at all.
- **Fix.** From feature level 8, a part is skipped if a manifest has it, also that of its own merged commit, and its refusal is recorded. See [deciding-parts.md](../deciding-parts.md).
- **Cost.** One more lookup for each part.
- **Test.** `TestReplayedPartHasNoEffect` and `TestPartsHaveTheOutcomesOfOrdinaryCommits` in statemachine.
