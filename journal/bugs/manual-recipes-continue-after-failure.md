# Two recipes of the manual continued after a failed step

- **Found by:** a model running the manual's recipes with a fault at a step.
- **Symptom:** a rank whose `put` had failed passed the barrier, so its peers lacked its address. A truncated export was imported, and the recipe exited with 0.
- **Cause:** the steps ignored each other's statuses.
- **Fix:** they are joined with `&&`.
- **Test:** the scenario `manual-recipes-survive-faults`.

| Recipe | What CI runs |
|---|---|
| command-line.md: the worker loop | Its text, with a fault at each command: `TestManualWorkerLoopSurvivesFaults`. With a [late write](queue-loop-skips-job-after-late-move.md) too |
| command-line.md: the session file's exchange; export and import | Their text, with a failed first step, in this scenario |
| python.md: the asyncio scheduler | Its text, with a lost lock and with cancellations, in this scenario |
| queues.md: the claim and the lock | Not their text, which is a fragment. examples/scheduler has both, and `TestExamplesSchedulerSurvivesKills` and `TestExamplesSchedulerFencesPausedProcesses` run it under faults |
| command-line.md and python.md: the loops that count live ranks | Not run from the text. They only read |
| command-line.md: `txn`, `lease run`, `lock`; python.md: the first fence | Not run from the text. Each is one command, or stops at an error |
| barriers.md | It has no recipe as code. Its rules for a repetition are tested in test_rounds.py |
