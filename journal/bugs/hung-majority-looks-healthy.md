# A store whose majority of disks hung looked healthy

- **Found by:** a model testing the operator's tools.
- **Symptom:** No write succeeded, yet `status` exited with 0 and named no member, and no critical alert matched.
- **Cause:** Every check measured contact, and none the progress of commits. A follower was compared only with other followers.
- **Fix:** The leader reports the age of its oldest uncommitted entry, which it already tracked. From 5 s, `status` exits with 75 and `RootcastCommitsStalled` matches, whatever the cause.
  A follower that is 5 s behind the leader's disk has the slow reason `lag`.
- **Cost:** None on the commit path. An idle store shows the fault only after its next write.
- **Rejected:** Failing `/readyz`. It is documented as contact with a majority, and every kind of read still works.
- **Tests:** `TestStatusReportsHungDisks`, `TestStalledCommitsAreRetryableError`.
