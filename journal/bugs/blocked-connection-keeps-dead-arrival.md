# A disconnected rank still counted at its barrier

- **Found by:** a model testing barriers beside large commits.
- **Symptom:** A rank disconnected while its broker postponed a large commit on the same connection, and the barrier was then released without it.
- **Cause:** The transport learned of a hangup only by reading, and did not read a connection that waited for memory.
- **Fix:** A hangup closes a connection that waits for the input budget or for the previous large commit. The withdrawal of a canceled call waits behind the same frame, so after 250 ms the broker ends that connection's arrivals with a retryable error, and their callers resume them. Separately, a withdrawal that a full barrier table refused was repeated without bound, each time in a log entry. It now ends after 20 s of `ErrOverloaded`, when its callers have expired.
- **Cost:** A request that waits for memory is dropped when its sender disconnects. A rank does not count while its connection waits.
- **Tests:** `TestHangupClosesABlockedConnection`, `TestHandlerLearnsOfBlockedInput`, `TestArrivalOfABlockedConnectionStopsCounting` and `TestWithdrawalThatAFullStoreRefusesEnds`.
