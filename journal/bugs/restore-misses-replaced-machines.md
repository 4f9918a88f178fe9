# Omitted machines kept serving when new machines took their names

- **Found by:** a model testing restores on real processes.
- **Symptom:** An earlier store's backup was restored on one member and on new machines with the other two names. The old machines reached that member, kept serving, and acknowledged a put that the restored store lacked.
- **Cause:** Only a refused dialer received `FrameServing`. The old machines had the names and Raft IDs of members, so they were accepted, or refused as duplicates without that frame.
- **Fix:** A dialer of another store is a duplicate while the process that the acceptor dials under that name answers with the acceptor's store. Duplicates of another store receive `FrameServing` too.
- **Cost:** A member that restarts with another store's disk, without closing its connections, is refused until the acceptor's link fails.
- **Later fixes:** An old machine was not told [while its successor was down](restore-misses-machine-of-failed-successor.md), and [an old disk could stop the restored store](old-disk-stops-restored-store.md).
- **Test:** `TestMachineOfOtherStoreWithMembersNameIsToldOfServing`.
