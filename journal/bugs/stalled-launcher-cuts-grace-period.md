# A slow listing of the processes ended in SIGKILL without SIGTERM

- **Found by:** a model testing [SIGTERM without a stop](../sigterm-without-stopping.md), on a starved CPU with a grace period of 3 s.
- **Symptom:** lost checkpoints. A launcher that is stopped for 4 s during its first walk shows that symptom, and sends no SIGTERM at all.
- **Cause:** the grace period also bounded the first walk, which lists every process before it signals any.
- **Fix:** that walk has at least 30 s. The grace period starts after its signals, and again after those of the last walk.
- **Cost:** if a read of /proc blocks in the first walk, SIGKILL comes after 30 s, even with a shorter grace period. SIGINT and a deletion still end the job in 3 s.
- **Test:** the scenario of this name.
