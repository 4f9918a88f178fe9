# A descendant that kept replacing itself outlived the lease

- **Found by** a model testing the fixes of `lease run`. A script that started its successor and exited still wrote after a second holder had the lock.
- **Cause.** Each scan of `/proc` found only dead ancestors. They were reaped before the signal, and ESRCH was taken to mean that no process was left.
- **Fix.** Only an empty scan or EPERM ends the termination. After each scan, `waitid` probes the process IDs that were allocated meanwhile, so the newest child is in the result. A faster loop needed [a second fix](fast-respawner-outlives-lease.md).
- **Cost and limits.** Each signal is still a race, which is repeated until it succeeds. `lease run` keeps the lease meanwhile, unless it was killed or has lost it. Only a cgroup could kill atomically.
- **Test.** `TestLeaseRunTermination/respawning_descendant` in test/e2e.
