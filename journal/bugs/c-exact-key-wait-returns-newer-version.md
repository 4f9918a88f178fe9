# A key wait at an exact version returned a newer entry

- **Found by:** a model testing the C and Python clients.
- **Symptom:** `wait_for_key` at exactly version 1 returned an entry of version 2.
- **Cause:** after the first lookup, the server waited at its own head.
- **Fix:** the server refuses the wait with `InvalidArgument` if the key is absent at that version. A present key is still returned.
- **Cost:** none.
- **Tests:** `TestWaitKeyAtAnExactVersionReturnsNoLaterEntry`.
