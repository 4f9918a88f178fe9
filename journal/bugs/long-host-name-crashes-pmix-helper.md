# A long host name crashed `rootcast-pmix`

- **Found by** a model testing `rootcast exec` with a host name of 60 letters and a number.
- **Cause.** `PMIx_generate_regex` overflows a buffer on its stack.
- **Fix.** With a name of 50 bytes or more, the helper writes the literal node map without that function. Other jobs keep their encoding.
- **Cost.** Such a node's map is never compressed. It was tested with three nodes only.
- **Test.** `TestExecWithPMIx/Open_MPI_4_host_names` and `/Open_MPI_5_host_names` in test/e2e.
