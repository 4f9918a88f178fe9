# After `grant --rate` on a job, another user's job can start within it

- **Found by:** a model as tester.
- **Symptom:** after `job start job/1/ --user A` and `grant A job/1/ --rate 100`, `job start job/1/0/ --user B` exits with 0, where the manual says 1. A can then read and write B's keys, and the end of A's job deletes them.
- **Cause:** `grant` is the only command that sets a job's rate. It sends `ChangeGrantWrite`, for which `Policy.applyChange` replaces the grant by one without `IsJob`, and [the refusal](job-starts-within-another-job.md) needs that mark.
- **Fix:** a replaced grant keeps the mark.
- **Test:** `TestJobCannotStartWithinAnotherUsersJob`, and the scenario `rate-lets-job-start-within-job`.
