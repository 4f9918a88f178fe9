# Steady pipelines of 128 KiB stay refused after one failure

- **Found by:** a model working on the [same bug for smaller pipelines](redis-steady-pipelines-stay-refused.md). 0.6.0 has it too.
- **Symptom:** a client sent an unawaited pipeline of 200 kB every 50 ms. After one timeout, 200 of 200 were refused.
- **Cause:** a named client that keeps filling the socket prolongs the hold without limit. The gateway [cannot tell](redis-long-pipeline-tail-passes-failure.md#what-the-protocol-cannot-show) that input from one long pipeline.
- **Failed attempt:** applying `estimateTimeout` to `wasSocketFull` too. The case passed. But one ioredis pipeline of 400,000 `SET`s, from a program that computed in steps of 50 ms,
  had 156,327 applied behind an aborted barrier in 1 of 4 runs, against none in 4. A refusal is the safer result.
- **Test:** the case `redis-large-pipelines-stay-refused` in test/scenarios.
- **Fixed in 0.9.0:** see [failed pipelines](../redis-failed-pipelines.md).
