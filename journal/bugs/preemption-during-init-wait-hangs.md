# A preemption during an MPICH 5 program's MPI_Init hangs the script's next program

Partly fixed. The case stays listed.

- **Found by** a model testing `rootcast exec` with `trap : TERM; prepare && step && solve; save`, where only rank 0 runs `step`.
- **Symptom.** SIGTERM ends `step` on rank 0 and `solve` on rank 1. `save` hangs until the grace period ends. In 0.7.0 it hung in 3 of 9 runs with OFI on one node, and in every run with UCX, two nodes, or `_exit(0)` in `prepare`. Since [a preempted rank's `init` waits](preempted-mpich-next-program-hangs.md), the first configuration also hangs in every run.
- **First cause, fixed.** If `prepare` sent no `finalize`, as after `_exit(0)`, the `init` of `solve` waits in `checkPreviousProgram`. `save` read the response to it, so each later response was off by one.
- **Fix.** In a preempted job, an `init` that directly follows such an `init` is neither answered nor counted. Dropping the first `init` if a second is queued was rejected: the second can arrive after the response.
- **Cost.** If a program dies in the grace period between reading that response and sending `get_maxes`, the next one gets no response.
- **Test.** `TestExecWithMPILibraries/preempted_init` in test/e2e.
- **Second cause, open.** If `prepare` sent `finalize`, a trace of the requests shows that `solve` passes `init` and waits outside PMI. `save` is then program 2 of rank 0 and program 3 of rank 1, whose `init` waits for rank 0 to end program 2.
- **Why it is open.** The launcher would have to renumber rank 0's program. At its `init`, the launcher cannot tell whether rank 1's program has died, or has caught SIGTERM and still waits for it. No such change was tried.

This has since been [fixed or turned into a refusal](../later-mpi-programs.md).
