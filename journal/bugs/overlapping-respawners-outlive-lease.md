# Chains of overlapping processes outlived the lease

- **Found by** a model testing the [earlier fix](fast-respawner-outlives-lease.md). In 12 chains, each process forked a successor and exited 20 ms later. Some ran after the lease had expired.
- **Cause.** The probe of the newest IDs recognized only children of the supervisor. The last process of such a chain is many levels deeper, and a scan of `/proc` found it only after its fork.
- **Fix.** The probe follows each new ID's parents, with a cache, so it kills descendants at any depth. On 4 cores the chains ended 0.1 s after the time for SIGKILL, in place of 1.3 to 2.9 s (three runs each, with and without a pidfd).
- **Cost and limits.** Each signal is still a race, which the supervisor wins if it probes faster than the machine forks. Before Linux 6.13 it cannot read the parent of a process that `hidepid` hides.
- **Rejected.** A cgroup or a PID namespace needs privileges. A unique resource limit would identify a descendant in one call, but would change every program's limits, and is unreadable in a set-group-ID program.
- **Test.** `TestKillNewestProcessesReachesGrandchild` in internal/platform/proctree.
