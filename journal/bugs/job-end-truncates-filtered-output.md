# A successful job's output filter was killed

- **Found by** a model testing `rootcast exec`. With `exec > >(FILTER)`, the log had 4 to 29 of 200 lines, and the status was 0.
- **Cause.** `exec` and `lease run` sent SIGTERM to all descendants at once.
- **Fix.** After a success they wait up to 5 s for the descendants, and warn if any remain.
- **Cost and limits.** A program that leaves a daemon ends 5 s later. A filter that needs longer is still terminated.
- **Test.** `TestExecOutcome/output_filter` in test/e2e.
