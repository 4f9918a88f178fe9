# A job starts around a job whose grant is read-only (open)

- **Found by:** a model as tester of release 0.10.0.
- **Symptom.** After `grant --read-only` of a job's prefix, another user's `job start` of an enclosing prefix succeeds. Both users can then read the inner prefix.
- **Cause.** `Policy.startJob` looks for read-write grants within the prefix, and ignores their `IsJob`.
- **Test.** The scenario `job-starts-around-read-only-job`.
