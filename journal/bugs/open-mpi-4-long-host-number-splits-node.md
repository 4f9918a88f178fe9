# Open MPI 4 took each rank for a separate node under some host names

- **Found by** a model testing `rootcast exec` on a host named `ip010020030040`. `MPI_COMM_TYPE_SHARED` had size 1.
- **Cause.** `PMIx_generate_regex` stores the number in an `int`, and returned `pmix[ip[12:1430095448]]`. The decoded name then differed from `PMIX_HOSTNAME`. A host named `rootcast-node-1` also collided with the generated name of another node.
- **Fix.** If the library chooses the format `pmix[...]`, the helper lists the names literally, as the library does for a name with a hyphen. A colliding generated name gets a suffix.
- **Rejected.** The format `raw:`. The PMIx that Open MPI 4 bundles has no component for it.
- **Cost and limits.** None. Only a helper with OpenPMIx 4.2 was tested.
- **Test.** `TestExecWithPMIx/Open_MPI_4_host_names` in test/e2e.
