# A CPU-bound program outlived its lock

- **Found by:** a model testing release 0.9.0.
- **Symptom:** 128 busy threads on one CPU computed for 2.2 to 5.4 s beside the next holder.
- **Cause:** SIGKILL followed a scan of all the machine's processes, which competed with the program for its CPU.
- **Fix:** each process is killed before its children are listed, from the kernel's lists of children. SIGKILL does not wait for a running pass of SIGTERM. The program ended 2.0 s before the next holder, which is the whole margin.
- **Cost and limits:** The supervisor must still get a CPU within the 2 s.
- **Test:** `TestKillDoesNotWaitForSIGTERMPass` and `TestWalkVisitsParentsBeforeListingChildren` in internal/platform/proctree.
