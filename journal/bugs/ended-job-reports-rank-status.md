# After `job end`, a lagging launcher reported its rank's status

- **Found by:** a model testing `rootcast exec` with a paused broker. The launchers exited with 2 and 7.
- **Cause:** `publishFailure` recognized a cancellation by a missing node key or lease. After `job end`, a restricted user can read neither.
- **Fix:** a denied read counts as the cancellation. The commit's own error cannot, because it is "outcome unknown" if the commit was in flight.
- **Test:** `TestRankThatFailsAfterJobEndIsNotReported`.

## `job end` leaves a grace period whole

The same model reported that `job end` does not end the grace period of a preempted job, as `delete --prefix` does. That was **not changed**. Slurm's controller starts
`EpilogSlurmctld`, which runs `job end`, before it asks the nodes to terminate the job (read in its source, `deallocate_nodes`). Ending the grace period would therefore cut
a preempted job's checkpoint to 3 s, unless its partition has a `GraceTime`. A second model measured that with Slurm 22.05: `job end` finished 12 to 37 ms after the ranks' SIGTERM.
The manual now names the command that ends it.
