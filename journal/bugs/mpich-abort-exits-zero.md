# `MPI_Abort` under MPICH exited with 0

- **Found by** a model testing `rootcast exec`. An abort with code 256 on a communicator of one rank gave status 0.
- **Cause.** MPICH then exits without PMI's `abort`, and an exit without `finalize` was accepted. With OFI, MPICH 5 sends the same requests as for `_exit(0)` after `MPI_Finalize`, which must succeed.
- **Fix.** Only a rank with the requests of MPICH 5 may omit `finalize`. strace showed one difference for those: the node's last `MPI_Finalize` unlinks `/dev/shm/mpich_shm_HASH_NODE`, where HASH is the 32-bit FNV-1a of the key space's name. If that file remains after an ambiguous exit, the job fails with 2.
- **Cost and limits.** The name is a detail of MPICH 5.0. With another name the exit is accepted, as before. Another PMI client that omits `finalize` after a barrier without puts now fails.
- **Test.** `TestExecOutcome/exit_after_a_barrier` and `TestExecWithMPILibraries/MPICH_5_abort` in test/e2e.
