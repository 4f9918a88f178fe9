# A forced recovery misses the removals of release 0.9.0

- **Found by:** a model as tester.
- **Symptom.** Release 0.9.0 removes two of three voters without `--deny`. After the upgrade, `force-recover` continues an old log while the third serves behind a partition, and its confirmed writes are lost.
- **Cause.** That release creates [no `NAME.removed`](force-recover-counts-removed-voter.md). A repeated `member remove NAME` after the upgrade does, and the command then refuses.
- **Test:** the scenario of this name.
