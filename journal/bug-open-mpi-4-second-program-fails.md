# Two Open MPI 4 programs in turn fail with direct modex (open)

- **Found by** a model testing `rootcast exec`. The second `MPI_Init` fails with the default store, and already the first with `PMIX_MCA_gds=hash`.
- **Cause.** Two faults add up. The store `ds21` does not accept a rank's second client; with `PMIX_MCA_gds=ds12,hash`, two programs run in the default mode. With direct modex the second program then fails to connect over TCP and hangs, probably because the server answers from the first program's cached data.
- **Fix.** None yet. `ds12` is not the default, because it would turn this failure into a hang. Two prototypes registered the namespace again, with OpenPMIx 4.2.2:
  - *Before the replies to the node's finalize requests.* The case passes with both stores. But this changes the end of every job: finalize waits for the node's other ranks, and a finalized rank's data is gone. A node must also defer requests for the next program's data until it has been reset.
  - *At the next program's first connection,* which leaves jobs of one program alone. The case passes with `ds12`, but not with `ds21`, probably because a client attaches to the store before it connects. That would make `ds12` unsafe too.
- **Cost and limits.** Use one `exec` for each program, or leave direct modex off.
- **Test.** The case of this name in test/known-issues.
