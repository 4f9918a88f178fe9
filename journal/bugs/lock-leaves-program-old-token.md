# `lock --session` left its program an old token

- **Found by:** a model that read the code of release 0.10.0.
- **Symptom:** a program with another file in `ROOTCAST_SESSION` could miss the writes of earlier holders.
- **Cause:** `lock` saved its token only in its own session file.
- **Fix:** it then also sets `ROOTCAST_TOKEN`.
- **Cost:** none.
- **Test:** `TestLockCommandPassesTokenBesideAnotherSessionFile`.
