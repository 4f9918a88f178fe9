# `lock --session` leaves its program an old token

- **Found by:** a model testing the clients of release 0.10.0.
- **Symptom:** The program inherits another file in `ROOTCAST_SESSION`. At a lagging broker, it reads a value from before the previous holder's write.
- **Cause:** `lock` saves its token only in the flag's file, and passes it on only if `ROOTCAST_TOKEN` is set (internal/cli/lock.go:52).
- **Fix:** it then also sets `ROOTCAST_TOKEN`.
- **Cost:** none.
- **Test:** `TestLockCommandPassesTokenBesideAnotherSessionFile`, and the scenario of this name.
