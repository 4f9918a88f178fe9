# A scheduler never learned the members of a restored store

- **Found by:** a model testing recovery and restores.
- **Symptom:** After a restore on other machines, the scheduler failed when the one kept member did, and later started jobs in the replaced store.
- **Cause:** A client without a saved roster fetched one only above version 0, which is that of every new store. A backup never reached the leader, so it learned none. A waiting `member add` continued in a restored store.
- **Fix:** The client also fetches the roster of a generation that its file does not name, and a backup asks for it. Each request carries the lowest generation that may execute it, and a membership change its first store.
- **Cost:** A command that cannot write beside its credentials fetches the roster each time, unless its file names the store.
- **Tests:** `TestSchedulerAndBackupLearnRosterOfRestoredStore` and `TestWaitingMemberChangeEndsWithItsStore`.
