# A process that changed its group during a preemption got no SIGTERM

- **Found by** a model testing [an earlier fix](group-change-repeats-sigterm.md). A worker started by `setsid` or `timeout` ran until SIGKILL.
- **Cause.** A listed member that left just before its group's signal counted as signaled. And every signal to a group set the creation cutoff, so a newer worker counted as a step of a checkpoint, even in a job without a handler.
- **Fix.** The first scan reads the disposition of each group member. One without a handler that is in another group after the signal is signaled again. A group sets the cutoff only if a listed member may survive.
  A handler that is installed after that scan is not protected, but an immediate signal would have killed its process too.
- **Result.** On loaded cores, 7 of 109 jobs with `setsid` and 7 of 112 with `timeout` failed before, and 0 of 210 and 0 of 204 after.
- **Cost.** Up to four more reads of `/proc` for each member. If one blocks SIGTERM, the first signal is up to 100 ms later.
- **What remained.** Once a process with a handler has been signaled, a worker that starts and leaves its group before that group's signal looks like a step. With 4 ranks and such a process, 9 of 20 jobs failed, against 11 of 19 before. With `hidepid` nothing has changed.
- **Rejected.** A cutoff for each group: an orphan's old group is unknown. Reading dispositions just before each group's signal: it lengthens the time from the cutoff to the later signals.
- **Replaced** by [stopping the tree](../sigterm-to-a-stopped-tree.md), which fixes the remainder.
