# A lost disk beside a torn write needs a forced recovery

- **Found by:** a model testing [the use of evidence in a recovery](../recovery-evidence.md).
- **Symptom:** after one power loss destroyed one of three disks and tore another's unacknowledged write, the store waited, and `status` named no next step.
- **Cause:** a torn write looks like [a damaged acknowledged frame](damaged-last-frame-beside-empty-disk-loses-commit.md). `status` and the logs now name `force-recover`.
- **State:** kept, as the cost of that fix: a recovery that cannot prove its history waits. The fault model and the changelog state it.
