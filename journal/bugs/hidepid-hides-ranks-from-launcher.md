# With `hidepid`, `exec` and `lease run` never signalled an execute-only program

- **Found by** a model testing `exec` as an ordinary user. Both commands waited without limit.
- **Cause.** Processes were found only in `/proc`, which hides those that are not dumpable.
- **Fix.** If `/proc` has `hidepid`, each scan probes the newly allocated process IDs with `kill` and `waitid`, which finds hidden children. Deeper processes become children when their parents exit. `/proc/PID/task/*/children` would not do: it is optional, and the test kernel lacks it.
- **Cost and limits.** A hidden descendant outside every signalled group gets SIGTERM only when its parent has exited. After many forks on the machine, one scan probes up to `pid_max` IDs.
- **Test.** `TestLeaseRunTermination/hidden_processes` in test/e2e, which needs root.
