# The Fortran example's `wrap_text` wrote garbage keys

- **Found by:** a model testing the client libraries.
- **Symptom:** A fence with the bytes of a concatenation wrote wrong keys, and succeeded.
- **Cause:** `wrap_text` returned the address of its argument, which for an expression is a temporary that is freed at once.
- **Fix:** The argument has `intent(inout)`, so the compiler refuses an expression. A copy would need a call that frees it.
- **Tests:** `test_fortran_refuses_bytes_of_a_temporary`.
