# A `barrier` command that is killed before its output loses its round (open)

- **Found by:** a model testing the command line with a full pipe. The rerun joined the next round.
- **Cause:** the round leaves the session file before the output, and the output can block without limit.
- **Undone** (b3029c5): waiting for `POLLOUT` before the removal. A second model showed that a pipe or Unix socket with 100 unread lines is not writable by that test, though a write succeeds, so the command hung.
- **Rejected:** removing the round after the output. A script that has read the token could then resume the old round, and pass its next barrier alone. The two steps cannot be atomic.
- **Test:** the case `killed-barrier-command-loses-round` in test/known-issues, which is expected to fail.
