# The manual's worker loop skipped a job after a late move

- **Found by:** a model testing release 0.10.0.
- **Symptom:** the move of a finished job exited with 3 in a partition. It applied after the restarted loop had claimed the next job, which went to `jobs/done/` without having run.
- **Cause:** that move has no condition, and takes whichever job the worker has when it applies.
- **Frequency:** it needs the old connection's bytes to arrive late, which a proxy arranges. With real packet loss, a move applied late in 1 of 12 partitions, and 32 runs of the loop skipped no job.
- **Fix:** none yet.
- **Test:** the scenario `queue-loop-skips-job-after-late-move`.
