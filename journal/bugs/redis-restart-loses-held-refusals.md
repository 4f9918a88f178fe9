# A broker's stop dropped held refusals, and ioredis resent their writes

- **Found by:** a model testing the Redis gateway. 6945157 caused it, and no release has it.
- **Symptom:** a program issued a barrier and 200 `SET`s, and computed while the broker restarted. It got `BARRIERABORTED`, and all writes were applied.
- **Cause:** the failure was in the socket and the refusals were held. The stop aborted the socket before `close` could write them.
- **Fix:** a stop ends the input of a connection whose guard is armed, and aborts its socket only after 0.5 s (`stopServing`). Its reads in progress get `TRYAGAIN`.
- **Cost:** a stop takes 0.5 s longer if such a socket is full.
- **Rejected:** releasing one byte of the failure in place of its line. A failure that precedes the 128th command is written before any hold starts.
- **Still open:** a [crash loses the held refusals](redis-crash-loses-held-refusals.md). 0.6.0 had written those of a short pipeline.
  Any hold has this window, and without one, writes [pass a failure](redis-small-writes-pass-failure.md) with no fault at all. As in 0.6.0, a stop loses the replies that do not fit the socket.
- **Test:** `TestHeldRepliesPrecedeStopAndBlockingCommand` in internal/gateway/resp.
