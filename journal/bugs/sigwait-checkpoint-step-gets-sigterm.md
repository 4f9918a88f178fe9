# `lease run` sent SIGTERM to the checkpoint step of a program that used sigwait

- **Found by** a model testing the fixes of `lease run`. The step died of SIGTERM in 11 of 11 runs. No release had the bug.
- **Cause.** The signal masks in `/proc` decided whether a process could survive SIGTERM. `sigwait` unblocks the signals that it waits for, so the signal was taken to be fatal, and later processes got it too.
- **Fix.** The creation cutoff is read before each SIGTERM, and discarded only if the process is then exiting or has a pending SIGKILL.
- **Cost.** One more read of `/proc/PID/status` for each process, until the first that survives.
- **Test.** `TestLeaseRunTermination/sigwait` in test/e2e.
