# A job started around a job whose grant was read-only

- **Found by:** a model as tester of release 0.10.0.
- **Symptom.** After `grant --read-only` of a job's prefix, another user's `job start` of an enclosing prefix succeeds. Both users can then read the inner prefix.
- **Cause.** `Policy.startJob` looks for read-write grants within the prefix, and ignores their `IsJob`.
- **Fix.** It tests both. `ListJobs` still omits a job while its grant is read-only.
- **Test.** `TestJobCannotStartWithinAnotherUsersJob`, and the scenario `job-starts-around-read-only-job`.
