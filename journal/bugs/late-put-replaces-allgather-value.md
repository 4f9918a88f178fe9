# A late put replaced the value of a repeated allgather

- **Found by:** a model testing release 0.10.0.
- **Symptom:** an allgather timed out during its commit, and was repeated at another broker with a new value. The first commit applied late, and the repetition returned the old value without an error.
- **Cause:** both calls [put the same key](repeated-allgather-exceeds-quota.md), and `check_own_value` accepts any value under the call's ticket. Release 0.9.0 does this only for values that are merged.
- **Fix:** a call that shares its key with a failed one compares the value, as in Go, and otherwise gets `ErrBarrierAborted`.
  A call that resumes a round which the rank may have joined still returns the value that the round took.
- **Test:** the scenario of this name.
