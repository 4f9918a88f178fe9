# In a preempted job, a script's next MPICH 5 program hung

- **Found by** a model testing `rootcast exec` with `solve && checkpoint` on one node. The checkpoint was not written.
- **Cause.** A preemption ended the wait of `init` for the node's other ranks, so the next program opened the shared memory of the previous one. If SIGTERM had killed that program, its file remained, with the same result.
- **Fix.** The wait also applies to a preempted job, without `--finalize-timeout`, and the last rank removes a remaining file. A rank's exit ends the wait whatever its status, because no status ends a preempted job.
- **Cost and limits.** An MPICH 5 program that starts after such an exit loses its PMI socket and crashes, where it hung until the end of the grace period.
- **Test.** `TestExecWithMPILibraries/preempted_script` and `/preempted_peer` in test/e2e.
