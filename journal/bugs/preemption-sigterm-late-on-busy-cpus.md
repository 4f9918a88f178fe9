# On busy CPUs, SIGTERM was late, and the delay shortened the grace period

- **Found by:** a model testing release 0.9.0. It is also why the scenario `group-change-misses-sigterm` sometimes failed.
- **Symptom:** handlers started 1 to 3.2 s into a grace period of 3 s.
- **Cause:** the launcher waited without a bound until every runnable process had stopped.
- **Fix:** [SIGTERM no longer stops the tree](../sigterm-without-stopping.md). The handlers now start after 0.15 to 0.38 s, and the grace period once all processes have the signal.
- **Cost and limits:** The script that found it took a worker for missed if it had no SIGTERM when the first handler ran, which holds only for a stopped tree. That reported 4 of 9 jobs. Looking when the first checkpoint is complete, 1.5 s later, it found none in 29 jobs. Another model confirmed that this form fails on 0.9.0 and on a build that skips one worker. With a load average of 70 to 150 on 32 cores, it also failed 2 of 6 runs of the fix, by late signals.
- **Test:** the scenario of this name, which needs an idle machine, `group-change-misses-sigterm`, and `TestPreemption/no_other_signal`, which shows that nothing is stopped.
