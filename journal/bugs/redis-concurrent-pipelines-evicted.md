# The gateway closed concurrent large pipelines as stalled

- **Found by:** a model testing the Redis gateway with redis-py.
- **Symptom:** with three concurrent pipelines of 19 MiB of replies each, 5 of 6 connections were closed. redis-py resent them, and one `INCR` returned 2 or 3.
- **Cause:** these clients read only after they have sent everything. The gateway refused to queue more replies while others waited for memory, so it stopped
  reading. It then took the client, which was blocked in `send`, for stalled.
- **Fix:** a connection whose client is still sending waits in turn for the queue's memory, and the `overLimitAccount` gets it at once, up to 32 MiB.
  Time in which the gateway runs a connection's commands is no stall. One that waits for its turn is evicted only for a command of at most 128 KiB that finds no memory.
- **Cost:** a client that sends and never reads holds its turn until its queue is full, and 2 s more. Commands above 128 KiB may get `TRYAGAIN` meanwhile.
- **Limit:** memory is bounded, so enough concurrent pipelines can still fill the pool and be evicted for a small command.
- **Test:** `TestRedisConcurrentLargePipelinesAreAnswered` in test/e2e.
