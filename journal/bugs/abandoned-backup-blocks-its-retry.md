# A backup was refused because of its own abandoned request

- **Found by:** a model testing backups under disk faults. 5f5abf7 caused it, and no release has it.
- **Symptom:** While the only member's disk stalled for 30 s during a checkpoint, `backup` failed after 20 s with "the member is sending another backup".
- **Cause:** The command closed a request after 3 s without a reply. The member counts it as running until its background worker resumes, and refused all later ones.
- **Fix:** A request stays open for the stall timeout, 1 min, and each round waits 3 s for it. That replaces the [last round](stalled-follower-delays-backup.md) and its delay of 20 s.
  The command fails once each member has failed after the first 20 s. The case gets its backup after 31 s.
- **Cost:** Several slow members can start a backup at once. The others' connections close when the command reads the first chunk of one.
- **Rejected:** Repeating the request for a minute, which never serves a member that always needs over 3 s.
- **Tests:** `TestBackupKeepsItsRequestToSlowMember`.
