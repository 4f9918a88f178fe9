# A descendant that forked and exited in a tight loop outlived the lease

- **Found by** a model testing the [earlier fix](respawning-descendant-outlives-lease.md). With 2,000 idle processes, the descendant still ran after the lease had expired. The test of that fix failed intermittently under `-race`.
- **Cause.** Each SIGKILL cost a scan of `/proc`, and went to the targets in random order. Most were zombies, and the live process had exited by its turn.
- **Fix.** Before each scan, `killNewestChildren` probes the newest process IDs with `waitid`, and kills each child as it finds it. It repeats that for the IDs after the newest child until none has appeared for 20 ms.
- **Cost and limits.** The supervisor polls without sleeping for 20 to 500 ms in each round of SIGKILL that finds a recent child. Each signal is still a race, but an attempt takes microseconds, whatever the number of processes. Only a cgroup could kill atomically.
- **Test.** `TestLeaseRunTermination/respawning_descendant` in test/e2e.
