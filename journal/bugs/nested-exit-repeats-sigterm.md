# A rescan signaled a whole group once its nested `lease run` had exited

- **Found by:** a model testing nested commands on saturated cores. The checkpoint's step died of SIGTERM in 88 of 100 jobs.
- **Cause:** A group that holds a nested tree is signaled by process ID, but each scan decided that anew.
- **Fix:** A group of which one member was signaled by its ID never gets SIGTERM as a whole.
- **Test:** `TestRescanDoesNotSignalGroupOfSignaledProcess`.
