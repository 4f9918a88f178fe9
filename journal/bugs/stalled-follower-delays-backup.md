# A stalled follower delayed a backup by a minute

- **Found by:** a model testing backups under disk faults.
- **Symptom:** `backup --timeout 45s` failed beside a healthy majority.
- **Cause:** The command waited the stall timeout of a transfer, 1 min, for a follower that applied no entries.
- **Fix:** It waits 3 s for the first byte, and then asks the next member. After 20 s, one last round has the full timeout, so a store of only slow members still gets its backup.
- **Cost:** That store gets it about 20 s later. The leader sends the backup if all followers are 3 s behind.
- **Rejected:** A refusal by the member would miss a blocked background worker, a pause after the handshake, and members of earlier releases.
- **Tests:** `TestBackupSkipsMemberThatSendsNoData`.
