# A PMIx fence waited for a rank that had exited

- **Found by** a model testing `rootcast exec`. A job hung if one rank's script skipped its second Open MPI program.
- **Cause.** The launcher recorded only whether a rank had ever connected.
- **Fix.** It counts connections, and fails the job once a rank has more than one that has exited.
- **Cost and limits.** None. The start-up timeout still covers only the first program.
- **Test.** `TestExecWithPMIx/skipped_program` in test/e2e.
