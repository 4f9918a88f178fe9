# After a preemption killed an MPI program, the script's next one hung

- **Found by** a model testing `rootcast exec` with `trap : TERM; solve; save`, where `solve` has no SIGTERM handler.
- **MPICH 5: fixed** with [bug-preempted-mpich-next-program-hangs](preempted-mpich-next-program-hangs.md).
- **Open MPI: open.** `save` stays in `MPI_Init` until the grace period ends. The probable cause is OpenPMIx's count of the node's ranks, as in [bug-open-mpi-retry-after-crash-hangs](open-mpi-retry-after-crash-hangs.md).
- **Considered, not tried.**
  - Registering the namespace again would reset the count. The last attempt at that, c620509, caused four regressions and was undone.
  - Killing the job at the next connection would also end the grace period of ranks that write a checkpoint.
- **Test.** The expected failure `preemption-kills-program-and-next-hangs`.

This has since been [fixed or turned into a refusal](../later-mpi-programs.md).
