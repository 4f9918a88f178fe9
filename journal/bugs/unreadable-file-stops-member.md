# A member with an unreadable file exited at every start

- **Found by:** a model reading the start of a member. It was reproduced by injecting `EIO` into the reads of one log segment.
- **Symptom:** the member exited with 2 and never recovered. A file system with checksums reports all corruption that way.
- **Cause:** only the store's own checks counted as corruption.
- **Fix:** `EIO`, `EBADMSG` or `EUCLEAN` from reading a data file counts too. The member reads that file again while it waits for its peers, and before it discards it. If the error does not repeat, it reopens the directory, so a transient error of all members loses nothing.
- **Cost:** those reads, while the member recovers.
- **Tests:** `TestMemberWithUnreadableFileRecovers`, `TestTransientReadErrorsOfAllMembersLoseNothing`.
