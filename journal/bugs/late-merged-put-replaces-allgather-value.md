# A late put replaced the value of a resumed allgather

- **Found by:** a model testing release 0.10.0. Release 0.9.0 has it too for merged values.
- **Symptom:** an allgather of 100 B timed out during its commit, and was repeated with a new value. The first commit applied late, and the repetition returned the old value without an error. With 20 kB, that takes a second repetition.
- **Cause:** `check_own_value` [compares the value](late-put-replaces-allgather-value.md) only in the call that takes a `value_ticket`. A call that resumes a round accepts any value under its ticket.
- **Fix:** none. barriers.md asks a repetition to pass the same value.
- **Test:** the scenario of this name.
