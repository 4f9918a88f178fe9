# A program behind a script lost PMI at a preemption

- **Found by** a model testing `rootcast exec`. MPICH died in `MPI_Finalize` and left empty checkpoints.
- **Cause.** The PMI socket was closed when the rank's own process, the shell, was reaped.
- **Fix.** In a preempted job, a rank has exited only once its PMI stream has ended too.
- **Cost and limits.** None known.
- **Test.** `TestExecOutcome/preempted_wrapper` in test/e2e.
