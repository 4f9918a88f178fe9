# A preempted job's launchers exited one a second

- **Found by:** a model testing release 0.9.0.
- **Symptom:** 32 nodes needed 23 to 29 s after their last rank.
- **Cause:** a node that failed never arrived at `pmi/done`, and each other launcher polled its successor once a second.
- **Fix:** [that node no longer fails](preempted-job-loses-pmi-on-all-nodes.md), and a launcher that has waited for 1 s watches its successor's key. 32 nodes end within 0.1 s.
- **Test:** the scenario of this name.
