# An exit in a signal handler blocked the deletion that it waited for

- **Found by:** a model testing release 0.10.0.
- **Symptom:** C programs whose locks had failed under a resumed lease got SIGTERM, and their handlers called `exit`. Between 6 and 11 of 48 then took 30 s to exit on a healthy store, and left their keys.
- **Cause:** the handler had interrupted the holder of `state_mutex`. The thread that deletes the key needs that mutex, so `wait_for_exit_timeout` waits for its whole timeout.
- **Fix of the delay:** the wait ends once that mutex has been held for about 1 s of polling.
- **Open:** the key stays. Blocking signals around the mutex would add two system calls to each use, and a handler can interrupt `malloc` too, which the deletion needs. POSIX does not allow `exit` there.
- **Test:** the scenario `c-exit-in-handler-blocks-deletion`.
