# A command that had succeeded died of SIGPIPE

- **Found by:** a model testing the command line with a pipe whose reader had exited. The rerun of a completed `barrier` joined the next round, and `add` did not exit with 3.
- **Cause:** [the fix for a full disk](full-output-disk-hides-applied-write.md) needs the write's error, but a Go program dies of SIGPIPE on standard output unless it catches the signal.
- **Fix:** a command catches SIGPIPE before it prints the result of a write. Commands that only read still die of it, as `list | head` expects.
- **Test:** `TestAppliedWriteReportsClosedOutput`.
