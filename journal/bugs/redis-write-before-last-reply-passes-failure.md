# A write between the failure and the last reply is applied

- **Found by:** a model testing the Redis gateway with a raw socket. 0.6.0 has it too.
- **Symptom:** while the broker was paused, a client read `BARRIERABORTED` and 90 kB of a later value, sent a `SET`, and read the rest. 10 of 10 such writes were applied.
- **Cause:** `eventOrder` records only the first read, and only a pipeline's first failure waits for an empty socket. The client knew of the failure when it sent.
- **Failed attempt:** [holding the last reply behind any unread output](redis-write-between-reads-passes-failure.md), which stopped tasks that share a connection.
- **Test:** the case `redis-write-before-last-reply-passes-failure` in test/scenarios.
- **Fixed in 0.9.0:** see [failed pipelines](../redis-failed-pipelines.md).
