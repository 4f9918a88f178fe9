# A close in a signal handler left a contender

- **Found by:** a model testing release 0.10.0.
- **Symptom:** a Python signal handler closed the client during the commit of `lock`. The close blocked for the TTL of the resumed lease, and the key stayed.
- **Cause:** `abandon_all_keys` takes over only contenders that know their key. The interrupted call cannot learn its key while the handler runs.
- **Fix:** the contender has the commit's body from before it is sent. A close on the interrupted thread gives a copy to the removal thread, which repeats the commit under its ID and deletes the key.
- **Test:** the scenario `close-in-signal-handler-leaves-contender`.
