# A burst of job commands failed some of them before their timeout

- **Found by:** a model testing bursts of `EndJob`.
- **Symptom:** Of 19,000 concurrent ends, 8 left their grants.
- **Cause:** The state machine kept 4,096 job commands to order a delayed one against, fewer than the jobs that fit, and refused anything older.
- **Fix:** From feature level 6 the bound is the size that the table could already reach, 4 MiB: about 120,000 usual commands. At the 730 a second of that burst, they cover 160 s.
  A binary search skips the records that are not later than the command.
- **Cost:** Up to 4 MiB more in a checkpoint, and about 10 MiB of memory. A command that is older than the table, or than the deduplication records, is still refused with no effect.
- **Rejected:** A retry with a new time could undo a later command. A horizon for each kind does not help a burst of both kinds. Reading the grants cannot show a delayed start that its job has ended.
- **Tests:** `TestDelayedJobCommandOutlastsReplacementOfAllJobs`.
