# Another user or store could fail an MPICH 5 job through the name of its shared memory

**Found by** a model testing `exec`.

**Symptom.** `MPI_Init` aborted if an earlier job with the same prefix, of any store, had left `/dev/shm/mpich_shm_*`. It hung if another user had created that file.
It also broke test runs, which reuse their prefixes.

**Cause.** MPICH 5 names the file after the PMI key space, whose name was a hash of the prefix.

**Fix.** Node 0 registers random text as `pmi/nonce`. Every launcher reads it after the `start` barrier, and hashes it with the prefix.
The PMIx namespace stays a hash of the prefix: the helper starts before the barrier, and Open MPI's files are in its private directory.

**Cost.** One key for each job, and one read for each launcher. If node 0 has this release and another launcher an earlier one, their ranks are told different names.
Each launcher checks only its own ranks' requests against its name, so they still share their puts.

**Not changed.** MPICH leaves the files of a failed job. The launcher cannot compute their names without copying MPICH's internals, so docs/mpi.md tells operators to remove them.

**Test.** `TestExec/key_space_names` (test/e2e).
