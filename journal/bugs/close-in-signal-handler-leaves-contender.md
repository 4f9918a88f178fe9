# A close in a signal handler left a contender

- **Found by:** a model testing release 0.10.0.
- **Symptom:** a Python signal handler closed the client during the commit of `lock`. The close blocked for the TTL of the resumed lease, and the key stayed.
- **Cause:** `abandon_all_keys` takes over only contenders that know their key. The interrupted call cannot learn its key while the handler runs.
- **Fix:** none yet.
- **Test:** the scenario `close-in-signal-handler-leaves-contender`.
