# A pipelined `MSET` or `DEL` counts once for each key against `grant --rate`

- **Found by:** a model testing release 0.9.0. File positions are of that release.
- **Trigger:** plain use. A user with `--rate 1000` pipelines 256 `MSET`s of 50 keys.
- **Symptom:** they take 12.2 s: the user gets 21 writes a second of its 1,000. That is past go-redis's 5 s timeout for a pipeline. The turns are those of the grant, so the user's other processes lose them too.
- **Cause:** internal/model/wire/reserve.go:102 sets `CallCount` to the number of operations of a merged commit. internal/gateway/resp/execute.go:252 marks the commit as merged, but does not pass its number of commands, and each key of `MSET`, `DEL` and `UNLINK` is an operation.
- **Fix:** the gateway passes its number of writes in `Txn.WriteCount`, which an unused field of the second operation holds. Members of 0.9.0 ignore it. The pipeline takes 0.3 s.
- **Test:** `TestMergedWritesCountOnceEach`, and the scenario of this name.
