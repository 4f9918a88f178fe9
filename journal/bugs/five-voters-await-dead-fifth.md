# Five voters wait for a dead fifth after two reboots

- **Found by:** a model testing [the use of evidence in a recovery](../recovery-evidence.md).
- **Symptom:** with one of five voters dead and two rebooted on intact disks, writes do not resume. Release 0.9.0 resumed with four.
- **Cause:** without their witnesses, those two disks look like [two old ones](two-old-disks-of-five-lose-commit.md), and the fifth may hold the only copy of a commit. Starting an empty member at its address ends the wait.
- **State:** kept, as the cost of that fix: a recovery that cannot prove its history waits. The fault model and the changelog state it.
