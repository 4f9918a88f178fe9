# Deletions of deep prefixes made the restart of an almost empty store slow

- **Found by:** a model. After 9 to 11 commits that each deleted 99,000 absent prefixes of 15 components, a restart took 9 to 22 s. After puts it took 0.7 s.
- **Cause.** A deletion adds up to 13 records to the directory table, and counted as one key. So those commits started no checkpoint.
  The profile has the added time in `addDistinctRecord`, more than half of it in compaction. Deletions of single keys, moves, range deletions and expiry add the same records.
- **Fix.** Each added record but the first of a deletion counts as 15 scanned keys, 0.75 µs. Directories that a commit's deletions share count once.
  The count follows the commit's decision, so it never refuses that commit. From level 8 on it is part of the user's backlog, except for expiry and revocation.
  Only records of the same version are skipped, so the count does not depend on a restart.
- **Also counted.** `creditPrefixDeletions` measures each outermost deleted prefix of a commit that would otherwise exceed a quota. Each now counts as a seek, 3 µs.
- **Result.** The restart took 2.8, 3.2 and 0.3 s after 8, 9 and 10 such commits, against 10.3 s after 10 without the fix, on a busy machine.

CPU time of one commit and its build, in two runs, with keys that share only their first two directories:

| Commit | Measured, s | Estimate before, s | Estimate now, s |
|---|---|---|---|
| Delete 99,000 deep prefixes | 0.99, 0.97 | 0.30 | 1.04 |
| Delete 99,000 deep keys | 0.91, 0.73 | 0.30 | 0.97 |
| Move 99,000 deep keys | 1.03, 1.04 | 0.61 | 1.28 |
| Delete 99,000 keys of one deep directory | 0.15, 0.20 | 0.30 | 0.30 |

- **Pacing.** The leader paced large commits by `MeasureRequest`, which lacked the records, so it completed two of these at a time, and a tester saw a lease of 5 s end.
  That measure now has an upper bound on the records, and a prefix deletion counts a seek more. Beside nine such callers, another user's slowest put took 1.1 s, against 2.7 s (one run each).
- **Still open.** The work itself remains, so one such commit holds the members for about 1 s. The range allowance lacks the records.
- **Tests.** `TestDeletionsCountTheirDirectoryRecords`, `TestDirectoryRecordsCountInTheBacklog`, `TestMeasureRequestBoundsTheCostOfDeletions` and `TestQuotaCreditCountsMeasuredPrefixes` in statemachine.
