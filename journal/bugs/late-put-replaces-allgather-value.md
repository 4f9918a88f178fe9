# A late put replaced the value of a repeated allgather

- **Found by:** a model testing release 0.10.0.
- **Symptom:** an allgather timed out during its commit, and was repeated at another broker with a new value. The first commit applied late, and the repetition returned the old value without an error.
- **Cause:** both calls [put the same key](repeated-allgather-exceeds-quota.md), and `check_own_value` accepts any value under the call's ticket. Release 0.9.0 does this only for values that are merged.
- **Fix:** none. barriers.md asks a repetition to pass the same value.
- **Test:** the scenario of this name.
