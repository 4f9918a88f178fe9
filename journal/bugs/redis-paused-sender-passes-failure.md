# The writes of a sender that outlasts the hold pass a failure

- **Found by:** a model testing the Redis gateway.
- **Symptom:** a client paused its sends for 1 s at a full socket, and read meanwhile. 722 of 1,000 writes behind an aborted barrier were applied.
- **Cause:** the hold ends after 250 ms without input, and [every gateway needs such a limit](redis-long-pipeline-tail-passes-failure.md#what-the-protocol-cannot-show).
  It also ends [after 4 s](redis-steady-pipelines-stay-refused.md), and at the [timeout of a pipeline with a large command](redis-held-failure-exceeds-client-timeout.md).
- **Test:** the case `redis-paused-sender-passes-failure` in test/scenarios.
- **Fixed in 0.9.0:** see [failed pipelines](../redis-failed-pipelines.md).
