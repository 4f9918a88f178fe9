# A forced recovery misses the removals of release 0.9.0

- **Found by:** a model as tester.
- **Symptom.** Release 0.9.0 removes two of three voters without `--deny`. After the upgrade, `force-recover` continues an old log while the third serves behind a partition, and its confirmed writes are lost.
- **Cause.** That release creates [no `NAME.removed`](force-recover-counts-removed-voter.md). A repeated `member remove NAME` after the upgrade does, and the command then refuses.
- **Why it stays.** Without that record, the running members and the file equal those of the manual's plain case. The upgrade's steps now include the repetition.
  Creating the records whenever a command reads a leader's roles would help only if one runs before the fault. It was not built.
- **Test:** the scenario of this name.
