# The manual's worker loop could not drain a full queue

- **Found by:** a model testing release 0.10.0.
- **Symptom:** with a queue near its quota, the loop ran its first job at every start, and exited with 2. A job above 128 KiB also stopped it at every start, and `alice/1` and `bob/1` were filed under one key.
- **Cause:** the loop [files a job](queue-loop-skips-job-after-late-move.md) with a put and then a deletion. The put needs quota for a second copy, has the job as an argument, and keeps only the key's last component.
- **Fix:** the loop files a job with one move again, from a prefix that only that claim has.
- **Test:** the scenario of this name, for the quota.
