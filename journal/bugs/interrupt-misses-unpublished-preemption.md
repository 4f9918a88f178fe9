# SIGINT did not end the grace period of an unpublished preemption

- **Found by:** a model testing release 0.10.0. Release 0.9.0 has it too.
- **Symptom:** one launcher got SIGTERM while its broker was paused, and another then got SIGINT. The first one's rank still ran 36 s later.
- **Cause:** the interrupt's failure is committed first, and `abortJob` canceled the job only if the stored failure was a preemption. It instead waited for the other node's key, which stays during the grace period, until its context had ended.
- **Fix:** `pmi/abort` has `is_interrupted` if its author had SIGINT or SIGHUP, and a launcher that reads this ends its grace period. If the signal follows the commit, the author waits at most 7.5 s more for the node keys, and then cancels the job. A cancellation at once would hide the failure from slower launchers.
- **Test:** the scenarios `interrupt-misses-unpublished-preemption` and `interrupt-after-failure-misses-preemption`.
- **Cost:** a launcher that has not read the failure 7.5 s after its author's interrupt reports a cancellation, with status 2. Before, it had 15 s.
- **Limits, by reading:** a launcher of 0.9.0 neither writes nor reads the field. If a third launcher's failure is first, the interrupted one only exits, and the unpublished grace period stays whole.
