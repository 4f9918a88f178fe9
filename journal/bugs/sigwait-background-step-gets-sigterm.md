# SIGTERM reached the step of a program that exited right after sigwait

- **Found by** a model testing the [earlier fix](sigwait-checkpoint-step-gets-sigterm.md). No release had the bug.
- **Cause.** A process that was exiting after its SIGTERM was taken to have died of it, so its new child did not count as a step.
- **Fix.** Its wait status must be SIGTERM. That replaces the test of whether the signal is still pending. The status alone failed in 20 of 20 runs for a program that forks and raises the signal again, so a process that sleeps in `sigwait` (`/proc/PID/wchan`) also counts as a handler.
- **Cost and limits.** Up to three more reads in `/proc` for each process, until the first that may survive. A program that polls with `sigtimedwait`, forks and raises SIGTERM at once is still misjudged.
- **Rejected.** Both simpler rules leave the [new children](lease-run-sigterm-misses-new-children.md) of a program without a handler running for the grace period:
  - One cutoff before the first signal misses what a later target forks meanwhile.
  - An inheritable marker, set on each process before its signal, is also inherited from a shell, which blocks SIGTERM while it forks.
- **Test.** `TestOnlyDeathBySIGTERMCountsAsFatal` in internal/platform/proctree, and `TestLeaseRunTermination/sigwait_and_exit` in test/e2e.
