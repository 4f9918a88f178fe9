# Two Open MPI 4 programs in turn fail with direct modex (open)

- **Found by** a model testing `rootcast exec`. The second `MPI_Init` fails with the default store, and already the first with `PMIX_MCA_gds=hash`.
- **Cause.** Two faults add up. The store `ds21` does not accept a rank's second client; with `PMIX_MCA_gds=ds12,hash`, two programs run in the default mode. With direct modex the second program then fails to connect over TCP and hangs, probably because the server answers from the first program's cached data.
- **Fix.** None yet. `ds12` is not the default, because it would turn this failure into a hang. The likely fix, not tried, is to register the namespace again between programs, which changes the end of every Open MPI job.
- **Cost and limits.** Use one `exec` for each program, or leave direct modex off.
- **Test.** The case of this name in test/known-issues.
