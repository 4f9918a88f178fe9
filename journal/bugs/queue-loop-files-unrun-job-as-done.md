# The manual's worker loop filed a job that never ran

- **Found by:** a model testing release 0.9.0.
- **Symptom:** after a failed `get`, `sh -c ""` succeeded, and the job moved to `jobs/done/`.
- **Cause:** the loop ignored the statuses of `get` and of the last `move`, and took any error of a claim for an empty queue.
- **Fix:** the loop exits at each error, has a stable worker name, and first runs what that worker has already claimed.
- **Test:** `TestManualWorkerLoopSurvivesFaults` in test/e2e runs the manual's text with a fault at each command.
