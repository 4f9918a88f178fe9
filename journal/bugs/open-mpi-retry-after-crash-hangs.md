# A job hung if a rank's script retried an Open MPI program after a crash

- **Found by** a model testing `rootcast exec` with `program || program`.
- **Cause.** OpenPMIx subtracts each client that disconnects without finalize from its count of the node's ranks, and does not add it again. The next program's fence therefore never completed. The launcher checked finalize only at the script's exit.
- **Fix.** The helper forwards the library's event for a lost connection, which comes after 1 s. The job fails once that has occurred and a rank has connected again without having finalized.
- **Rejected.**
  - Failing at the second connection alone: two concurrent programs under `-n 1` work.
  - Failing at the event alone: a script could no longer clean up and exit with its own status.
  - Restoring the count: if only some ranks retry, their peers still wait in the first program.
- **Cost and limits.** A plain PMIx program that followed such an exit could succeed, though with a wrong count in its fences. It now fails the job if it still runs at the event. In a preempted job, the grace period ends the hang. The helper's protocol has one more message. Only a helper with OpenPMIx 4.2 was tested.
- **Test.** `TestExecWithPMIx/retry_after_a_crash` in test/e2e.
