# A log message of the PMIx helper during its start disabled PMIx

- **Found by:** a model testing with a relocated PMIx library.
- **Symptom:** the launcher warned of an unexpected message, and an Open MPI program then failed.
- **Cause:** until the helper was ready, the launcher accepted only the ranks' variables.
- **Fix:** it prints and answers a log message then too. That costs nothing.
- **Test:** `TestHelperMayLogBeforeItIsReady`. The relocated library was not run again.
