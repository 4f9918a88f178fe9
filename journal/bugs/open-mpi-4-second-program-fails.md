# A rank's second Open MPI program failed with direct modex

- **Found by** a model testing `rootcast exec` with Open MPI 4. Open MPI 5 failed too.
- **Cause.** The server answered the second program from the data of the first. And the store `ds21`, which Open MPI 4 uses, refuses a rank's second client.
- **Third attempt (c620509), undone.** After a program without a collecting fence, the helper defers new connections in `accept`, and registers the namespace again once all local ranks have finalized. A request for remote data names its registration. The owner defers a request for a later one, and answers one for an earlier one from a copy. `ds21` is off unless `PMIX_MCA_gds` is set.
- **Its cost and limits.** Open MPI 4 uses the store `ds12`, whose speed was not measured. A job of one program is never reset. A program with direct modex after one without it still gets old data, and under Open MPI 4 it now hangs in place of failing. A reset after every program might fix that, but is untried: it changes jobs that work. With OpenPMIx 5, a reset printed a warning of libevent once.
- **Failed attempts.**
  - *A reset before the replies to finalize.* A client waits only 2 s for that reply, and OpenPMIx 5 closes the sockets of a deregistered namespace.
  - *The fix without a second, empty namespace.* 11 of 50 jobs with two ranks a node failed. A client maps the store's lock before it connects, and the store deleted that lock with its last namespace.
- **Why it was undone.** It passed about 1,700 successive programs, but two models found four regressions, and a hang is worse than the clear failure that it removed:
  a deferral without a timeout after an exit without finalize; a late rank's first program deferred, because connections were counted in place of ranks;
  a hang with `async_modex` alone; and a failure of a single program that sets `PMIX_MCA_gds=^ds12`.
- **A refusal was rejected.** The launcher would have to decide at the second connection, because the library answers later reads from its cache. It cannot know then whether the program will use the old addresses:
  one that sends nothing to another node does not. Measured on two nodes with direct modex, Open MPI 5 exits with 14, Open MPI 4 exits with 1, and Open MPI 4 with `PMIX_MCA_gds=^ds21` hangs. On one node, the first and the last succeed.
- **Test.** The expected failure `open-mpi-4-second-program-fails`.

This has since been [fixed or turned into a refusal](../later-mpi-programs.md).
