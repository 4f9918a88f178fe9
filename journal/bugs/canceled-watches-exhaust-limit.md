# Canceled watches exhausted the watch limit

- **Found by:** a model testing watches.
- **Symptom:** A Go client with at most 4,000 open watches got the final `ErrQuotaExceeded` after it had canceled about 22,000 within their poll timeout.
- **Cause:** The request of a canceled watch stayed open at the broker, and a closed feed's request at its parent. The limit counted both.
- **Fix:** The Go client and brokers send `Withdraw` for such a request. The C client already closed its connection.
  The final limit counts only the watches of clients that withdraw. Those of 0.8.0 clients and of child brokers may have no caller, so they get `ErrOverloaded`, as in 0.8.0.
- **Cost:** When a relay is full, new watches of its leaves' clients wait instead of failing.
- **Tests:** `TestCanceledWatchIsWithdrawn`, `TestWithdrawnWatchesDoNotCountAgainstTheLimit`, `TestWithdrawnWatchIsReleasedAtEveryHop`, `TestAbandonedWatchesCauseNoFinalError`.
