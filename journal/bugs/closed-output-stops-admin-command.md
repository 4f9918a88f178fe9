# A closed pipe ended an administrator's command between two steps

- **Found by:** a model testing the command line, as a lead of [the same bug in client commands](closed-pipe-loses-barrier-round.md).
- **Symptom:** with standard error on a pipe without a reader, `backup` and `restore` died of SIGPIPE at a progress message. `force-recover`, `init`, and the `member` and `cert` commands
  took effect, and then died of it, or exited with 2 if their output was on a full disk.
- **Cause:** only commands that print a token caught the signal, and only for that line.
- **Fix:** a command that contacts the members catches SIGPIPE during each write to standard error. Every command with an effect prints its result through `printSuccess`, and exits with 3 if that fails.
- **Test:** `TestAdminCommandCompletesWithClosedOutput` in test/operations.
