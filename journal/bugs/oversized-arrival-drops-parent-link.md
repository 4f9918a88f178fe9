# One arrival made a leaf drop its parent link

- **Found by:** a model testing the limits with a native client of its own.
- **Symptom:** a restricted user's `Arrive` with 4,194,304 ranks made the leaf close its parent link again and again, and pass its memory bound.
- **Cause:** each rank became a caller of up to 9 bytes in one `Holds` message, which passed the largest frame. Relays merged such messages without a bound.
- **Fix:** a restricted user may list one rank, as every shipped client does. A server holds at most 1,048,576 ranks of one barrier, and merges no more callers into one message.
- **Cost:** a larger barrier needs several brokers.
- **Tests:** `TestOversizedArrivalIsRefused`, `TestRelayMergesNoOversizedHolds`.
