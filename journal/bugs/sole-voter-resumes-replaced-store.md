# A single voter resumed a store that a restore had replaced

- **Found by** a model testing backup and restore.
- **Symptom.** The voter booted from a disk older than a restore and served the old store, although its learner held the new one.
- **Cause.** A peer counted as ahead only with the same store ID or a higher generation, and a restored store has neither.
- **Fix.** A single voter without a witness [never resumes by itself](old-sole-voter-resumes-alone.md), and `status` names each member that holds a log of another store.
- **Cost.** None beyond that fix.
- **Test.** `TestSoleVoterAwaitsLearnerOfAnotherStore` in `internal/member`.
