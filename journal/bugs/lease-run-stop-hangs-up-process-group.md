# The stop before SIGTERM made the kernel hang up the program of `lease run`

- **Found by** a model testing the fixes of `lease run`. A wrapper exited just after its SIGTERM, and the program died of SIGHUP without a checkpoint.
- **Cause.** The tree was stopped with SIGSTOP to get a stable list of processes. The program is in its caller's group, and a group with a stopped member gets SIGHUP when it becomes orphaned.
- **Fix.** No process is stopped. The start time and the last process ID are recorded before the first signal that a process may survive, and later scans signal what was created before then. The ranks of `exec` have their own sessions and were not affected, but no longer pause either.
- **Cost and limits.** If the tree has a SIGTERM handler, a process that is created between that record and its parent's signal gets only SIGKILL.
- **Test.** `TestLeaseRunTermination/no_stop` in test/e2e.
