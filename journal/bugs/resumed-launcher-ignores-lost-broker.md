# A launcher whose broker died during a suspension ran on for 7 days

- **Found by:** a model testing [the suspension of a job](../suspension.md). No release had the bug.
- **Symptom:** the other nodes failed the job, and this node's ranks kept running.
- **Cause:** a launcher that is cut off ends when its lease may have expired, and it could not leave the long lease.
- **Fix:** it renews the long lease at the usual interval, and fails after 1.5 times `--ttl` plus `--timeout` of running time without a renewal.
- **Cost:** none outside a suspension.
- **Test:** the scenario of this name.
