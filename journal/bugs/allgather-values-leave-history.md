# An allgather's values left the history before the ranks read them

- **Found by:** a model testing the new calls.
- **Symptom:** Every rank got `ErrSnapshotExpired` if the values had 288 MiB in all, or if another job deleted 320 MiB just after the release.
- **Cause:** Only the release version has the values, and the window drops its oldest snapshots at once when it passes its limit in bytes.
- **Fix:** The update of a release is protected. If the window drops it early, it becomes a pin, with its commits, for the rest of the 10 s. The pins' limit in bytes follows the largest pinned
  tree, since a deletion above 1 GiB lowered that limit and evicted the pins that it had just charged. The store's quota is below the memory for pins, so it is the limit on the total.
- **Not built:** a pin at each release, which replays an update on every member for every round. Keys that stay after the release, which double a loop's use of its quota.
  A second barrier before the deletion, which would survive a restart of all members, but makes every round wait for its slowest reader.
- **Tests:** the scenarios `large-allgather-expires-at-once` and `other-job-expires-allgather`, `TestProtectedVersionsOutlastWindowBytes` and `TestDeletionDoesNotLowerThePinBytes`.
