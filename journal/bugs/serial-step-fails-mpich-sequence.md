# A serial step between two correct MPICH 5 programs failed the job

- **Found by** a model testing the fix of [bug-mpich-program-after-crash-hangs](mpich-program-after-crash-hangs.md). No release had it.
- **Symptom.** With OFI and `_exit(0)` after `MPI_Finalize`, the job exited with 2 if one rank's script ran a step longer than `--finalize-timeout` before the next program.
- **Cause.** The launcher learns of such a program's end only at the rank's next `init`, and took a late `init` for a rank that waits for a crashed peer.
- **Fix.** The timeout fails the job only while the program's `mpich_shm_*` file exists. No rank has started the next program, so the file proves that one has not called `MPI_Finalize`. Otherwise the check repeats every second.
- **Rejected.** Keeping the timeout unless the launcher has seen the file once. strace shows that on one node no PMI request falls in the file's lifetime, so a short, correct program could still fail.
- **Cost and limits.** A library that sends the requests of MPICH 5.0 and has no file of that name waits without a timeout after a crash, as in 0.7.0. A rank that calls `MPI_Finalize` over `--finalize-timeout` after a peer's `_exit(0)` and next `init` still fails the job, as it does after a script's last program: it looks like the peer of a crashed rank.
- **Test.** `TestExecWithMPILibraries/serial_step` in test/e2e. The timeout's test moved from `/repeated_init`, whose shell has no such file, to `/MPICH_5_sequence`, which uses the library.
