# One idle connection to rootcast-pmix hung an Open MPI job

**Found by** a model testing `exec`.

**Symptom.** Another user connected to the helper's loopback port and sent nothing. The ranks stayed in `MPI_Init`, past `--timeout`.

**Cause.** OpenPMIx reads a new connection's handshake with a blocking call on its only progress thread.

**Fix.** [The check of the peer's user](other-user-joins-pmix-job.md) closes the connection before the library sees it.
A process of the job's own user can still stall the helper in this way, as it could with SIGSTOP.

**Test.** `TestExecWithPMIx/other_user` (test/e2e).
