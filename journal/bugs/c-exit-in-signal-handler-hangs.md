# A C program that called exit in a signal handler hung

- **Found by:** a model testing release 0.10.0. Release 0.9.0 does not have it.
- **Symptom:** a program whose SIGTERM handler calls `exit` never ended, in 1 of 3,000 runs of a loop of reads and about 1 of 100 of a loop of `rootcast_check_lease`. It used no lock.
- **Cause:** the destructor `drain_at_exit` always locks `state_mutex`, which the interrupted thread may hold.
- **Fix:** the destructor takes no lock and allocates nothing. See [abandoned contenders](../abandoned-contenders.md#exit), which also describes the first fix.
- **Cost and limits:** the key of a call that is in progress at `exit` stays until its lease ends, as in release 0.9.0.
- **Test:** `test_exit_in_signal_handler`, and the scenario `c-exit-in-signal-handler-hangs`.
