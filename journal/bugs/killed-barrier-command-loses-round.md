# A `barrier` command that was killed before its output lost its round

- **Found by:** a model testing the command line with a full pipe. The rerun joined the next round.
- **Cause:** the round left the session file before the output, and the output can block without limit.
- **Why no order is right.** If the round leaves after the output, a script that has read the token can resume the old round, and pass its next barrier alone. The two steps cannot be atomic.
- **Fix:** a third state. A locked mark beside the session file has the token from just before the output until the round has left. The next command waits for the lock.
  If the mark is still there, it exits with 3 until `--previous-output` says which case applies.
- **A blocked output is not ambiguous.** The first write has `RWF_NOWAIT`. After `EAGAIN` the mark is emptied for the wait, so a rerun prints the token by itself.
  Where the kernel refuses that flag, as for a terminal, a kill during a blocked write gives status 3.
- **Undone earlier** (b3029c5): waiting for `POLLOUT` before any write. A pipe or Unix socket with 100 unread lines is not writable by that test, though a write succeeds, so the command hung.
- **Rejected:** the mark as a field of the session file. Each save replaces that file, so its lock cannot show that the printing command is alive, unless it blocks the file's other users for the whole output.
  A separate file also leaves the format unchanged.
- **Cost:** with a session file, one more load, one more save and two more fsyncs for each barrier.
- **Limit:** a command that is killed after it has printed its token and removed the round has completed. No file can record its exit status.
- **Tests:** the case `killed-barrier-command-loses-round`, and barrieroutput_test.go in internal/cli.
