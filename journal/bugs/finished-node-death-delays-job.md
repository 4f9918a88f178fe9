# The death of a node whose ranks had exited delayed the job's end until `--timeout`

- **Found by** a model testing `rootcast exec`. The other launchers held their allocation for 5 min.
- **Cause.** A dead node's arrival counts for up to 10 s, so it completed `pmi/exchange`. The launchers then stopped their ring of watches, and waited at `pmi/done` with no other check.
- **Fix.** A launcher that waits there reads the next node's key each second. It fails the job if the key is absent and a later inspection, which needs a majority, shows the round open and that node missing.
- **Rejected.** A timeout after the key's deletion. A released launcher deletes its key too, so an outage that delayed the release would fail a completed job.
- **Cost and limits.** One read a second for each launcher that waits over 1 s. `--timeout` still applies on a broker of release 0.3.0, which cannot inspect.
- **Test.** `TestExecDetectsNodeDeathAfterLastExit` in test/e2e.
