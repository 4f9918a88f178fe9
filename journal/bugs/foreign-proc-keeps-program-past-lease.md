# With the /proc of another PID namespace, a program outlived its lease

- **Found by:** a model testing `lease run` under `unshare --pid --fork`, without `--mount-proc`.
- **Cause:** the scan looked for the command's inner process ID among outer ones, found no child, and signaled nothing.
- **Fix:** `lease run` and `exec` refuse to start if `NSpid` shows that /proc belongs to an ancestor namespace.
- **Cost:** such a sandbox must mount /proc.
- **Test:** `TestProgramIsRefusedWithProcOfAnotherNamespace` in test/e2e.
