# The exit of a C program failed another thread's lock call

- **Found by:** a model testing release 0.10.0. Release 0.9.0 does not have it.
- **Symptom:** `main` returned 0 while a thread waited in `rootcast_lock`. The call returned `ROOTCAST_CLOSED`, and the thread's error handling made the exit status 1, in 10 of 10 runs.
- **Cause:** `drain_at_exit` sets `is_closing`, so that the thread deletes its key. The call then returns to the program, whose `atexit` handlers have already run.
- **Fix:** the destructor ends no call, takes no lock and allocates nothing. It polls an atomic timeout, which is zero unless a failed call's deletion is pending. See [abandoned contenders](../abandoned-contenders.md#exit).
- **Cost and limits:** the key of a call that is in progress at `exit` stays until its lease ends, as in release 0.9.0.
- **Test:** `test_exit_in_signal_handler`, and the scenarios `c-exit-fails-waiting-thread` and `c-exit-completes-deletion`.
