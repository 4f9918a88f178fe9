# A removal beside a hung disk stopped all writes

- **Found by:** a model testing disk faults.
- **Symptom:** One follower of an idle store had a frozen disk. The removal of the other was accepted, and could not be committed.
- **Cause:** A member counted as caught up if it had acknowledged the last commit, however long ago.
- **Fix:** Before it changes the voters, the leader proposes an empty entry. A majority of the old and of the new voters must acknowledge it within 1 s.
- **Cost:** One more entry and sync for each change. A disk that hangs between that entry and the change still stops writes, as it would in the resulting store of two voters.
- **Tests:** `TestRemovalIsRefusedBesideHungDiskOfIdleStore`. Two tests that relied on the acceptance now stall the disk just after the check.
