# A launcher that was killed during start-up left its directory in /dev/shm

**Found by** a model testing `exec`.

**Symptom.** `/dev/shm/rootcast-pmix-*` stayed if the launcher was killed while it waited for the other launchers.

**Cause.** The helper removed the directory only at its normal end. Before the `start` barrier it has no layout yet, and exits through `errx`.

**Fix.** It removes the directory in an `atexit` handler, which covers every `errx`.

**Test.** `TestExecWithPMIx/launcher_killed_during_start-up` (test/e2e).
