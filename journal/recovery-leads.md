# Suspected losses in recovery

A model listed these by reading release 0.4.0. Each verdict comes from the code, unless it names a test.

| Suspicion | Verdict |
|---|---|
| `backup --data-dir` ignores the witness, and drops a damaged last frame | True, and the frame cannot be recovered from that disk. A refusal would block the last resort after an ordinary torn write, which looks the same. The command now warns of a dropped frame, and of a disk that is marked as damaged (`TestBackupOfDataDirectoryReportsDamagedLastFrame`). It cannot detect damage to a frame's first 8 bytes, or a rollback that the member has not yet seen. It reads no witness, because a quarantine or a directory that was moved aside never matches one |
| Two processes hold one Raft ID | Reproduced, and [fixed](bugs/two-processes-share-raft-id.md) from feature level 5 |
| A sole voter compares its learner's applied index, and not the end of its log | Harmless. The comparison only selects the advice in `status`. A sole voter resumes only by `force-recover`, which compares the ends of the logs of all running members |
| `force-recover` ignores a voter that is out of service | [Fixed earlier](bugs/force-recover-resumes-replaced-store.md), for a voter that has opened its directory since it started |
| `force-recover` counts the majority by an old disk's membership | That fix was incomplete: see [the next one](bugs/force-recover-ignores-running-majority.md) |
| `member remove` succeeds while an add is uncommitted, or for `KV3` | [Fixed](bugs/abandoned-removal-applies-after-member-add.md). Any other unknown name still exits with 0 and says that nothing changed, so that the command can be repeated |
| The check of `ca.key` is skipped while `admin` is denied | [Fixed](bugs/denied-admin-skips-authority-check.md) |
