# `TestExecWithPMIx/MPICH_5` hung once (not reproduced)

- **Found by** a model that ran the tests on an overloaded machine. The cause is unknown.
- **Tried,** on 4 cores, with no hang:
  - The test 76 times under `-race`, beside 24 busy loops.
  - Its three jobs 829 times in all, six at once, beside busy loops or with random pauses of the ranks. And 44 times with `UCX_TLS=tcp,self`.
  - A rank that enters `MPI_Finalize` late. [A rank in its PMI barrier can block a peer's UCX disconnect](https://github.com/pmodels/mpich/pull/6596), which remains a candidate.
- **Next time,** the test's timeout prints the state of each thread and the launcher's goroutines.
