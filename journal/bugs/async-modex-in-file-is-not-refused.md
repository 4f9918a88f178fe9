# An asynchronous modex from a parameter file crashed a later Open MPI program

- **Cause:** No request shows that mode, so the launcher reads it from the program's environment, which lacks a file's settings. It also missed the long name `OMPI_MCA_opal_pmix_base_async_modex`.
- **Fix:** Ranks get `OMPI_MCA_pmix_base_async_modex=0` unless it is set, which overrides the file. The later program then runs. Both names are refused.
- **Cost:** A first program with that setting in a file waits for its fence earlier in `MPI_Init`. Only a site's `openmpi-mca-params-override.conf` outranks the environment, which was not tried.
- **Test:** the scenario `async-modex-in-file-is-not-refused`. It required a refusal, and now requires correct results, the effective value from `ompi_info`, and a refusal for each name.
