# SIGINT did not end the grace period of an unpublished preemption

- **Found by:** a model testing release 0.10.0. Release 0.9.0 has it too.
- **Symptom:** one launcher got SIGTERM while its broker was paused, and another then got SIGINT. The first one's rank still ran 36 s later.
- **Cause:** the interrupt's failure is committed first, and `abortJob` cancels the job only if the stored failure is a preemption. It instead waits for the other node's key, which stays during the grace period, until its context has ended.
- **Fix:** none yet.
- **Test:** the scenario `interrupt-misses-unpublished-preemption`.
