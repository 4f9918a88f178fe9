# One stopped process kept SIGTERM from a job's new processes

- **Found by:** a model testing 9202642, which caused it.
- **Symptom:** the children that a job forked during its termination got no SIGTERM, and held the lease for the whole grace period.
- **Cause:** SIGTERM stays pending in a stopped process, so `hasSurvivedSIGTERM` timed out, and later processes counted as steps of a checkpoint.
- **Fix:** a stopped process that neither blocks nor catches SIGTERM does not count as a survivor.
- **Test:** `TestStoppedProcessDoesNotCountAsSurvivor` (internal/platform/proctree).

The same model found that the Perl chain of `TestLeaseRunTermination/respawning_descendant` ended by itself before the test's timeout, so the test passed without any SIGKILL. The chain now outlasts that timeout.
