# An empty and a rolled-back disk lost a commit that a third member held

- **Found by** a model that compared the documented fault model with the recovery protocol.
- **Symptom.** Four of five members resumed without a commit while its last holder was down, and reused its token.
- **Cause.** `hasQuorum` accepted four answers with three undamaged disks. The empty disk used up the answer that was meant for an undetected rollback.
- **Fix.** An answer says whether its sender has recovered. Unless all voters answer, the undamaged ones must all have recovered, or be more than a majority.
- **Cost.** With one damaged disk, one rebooted member and one absent member of five, writes wait. Members of earlier releases count as rebooted.
- **Tests.** `TestEmptyAndRolledBackDisksAwaitMemberWithCommit` in `internal/member`. The model checker's `allowsRollback` scenarios find the loss with the old rule (`trustsUnrecoveredDisk`).
