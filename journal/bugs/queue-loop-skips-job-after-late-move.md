# The manual's worker loop skipped a job after a late move

- **Found by:** a model testing release 0.10.0, with a proxy that delayed the bytes of a broker's old connection.
- **Symptom:** a job was filed as done without having run, and the loop exited with 0.
- **Cause:** the move that filed a job named only the worker's prefix. It had an unknown outcome, and applied after the restarted loop had claimed the next job.
- **Fix:** each claim has its own prefix, which the filing move names. A put and a deletion by the job's key [failed on a full queue](full-queue-repeats-job.md). examples/scheduler was not affected: each process has a new prefix, and exits at an error.
- **Test:** the scenario of this name, and `TestManualWorkerLoopSurvivesFaults`.
