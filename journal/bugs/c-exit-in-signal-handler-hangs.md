# A C program that called exit in a signal handler hung

- **Found by:** a model testing release 0.10.0. Release 0.9.0 does not have it.
- **Symptom:** a program whose SIGTERM handler calls `exit` never ended, in 1 of 3,000 runs of a loop of reads and about 1 of 100 of a loop of `rootcast_check_lease`. It used no lock.
- **Cause:** the destructor `drain_at_exit` always locks `state_mutex`, which the interrupted thread may hold.
- **Fix:** a process without contenders takes no lock at its exit. One with contenders waits at most 1 s for the mutex.
  The destructor could also hang in `malloc`. It now allocates only if the handler has interrupted the wait of a lock call. Otherwise it only waits, while the other threads delete their own keys.
  Python's daemon threads cannot, so its module drains at the end of the interpreter, which is in no handler.
- **Cost and limits:** a handler that interrupts its own thread's lock call between two waits leaves that key until its lease ends, as in release 0.9.0. A thread that outlives each call could delete it, but would stay in every process that has used a lock.
- **Test:** `test_exit_in_signal_handler`, and the scenario `c-exit-in-signal-handler-hangs`.
