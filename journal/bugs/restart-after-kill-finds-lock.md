# A member that restarts just after a kill finds its directory in use

- **Effect:** It exited with "data directory is in use by another process": 198 of 1,217 restarts on a loaded machine. No release had this rate, and no data was affected.
- **Cause:** A killed process releases its files only after its memory. The direct log writes added a context for asynchronous I/O, whose [teardown takes 60 to 104 ms](../commit-path-owner.md).
  The scenarios' launcher did not always see the last thread in `/proc`, and an operator's script need not wait at all.
- **Fix:** `member run`, a bootstrap and an offline backup wait up to 2 s for the lock. None of 451 restarts failed. `member run` also waits for its address, since a replaced directory has no lock.
- **Found by:** the scenario `restarted-broker-refuses-store`, which is unchanged.
