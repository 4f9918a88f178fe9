# Wide MGETs ran one at a time, each for a round trip

- **Found by:** a model testing the Redis gateway.
- **Symptom:** 128 `MGET`s of 2,048 short values behind a 100 ms link took 12 s, and some got `TRYAGAIN`.
- **Cause:** a read held the memory for its largest possible result during the round trip of `LATEST`. Also, the oldest waiter got the turn outside
  the pool, even if it had yet to receive its input and make that round trip.
- **Fix:** a read that needs over 128 KiB confirms the latest version first. Memory goes to reads and commits, then to started commands, then to new
  ones. Every 16th turn goes to the oldest waiter. The same load takes 2 to 3 s.
- **Cost:** a read of more than about 55 uncached keys at `LATEST` makes one more round trip.
- **Tests:** `TestWideReadConfirmsBeforeItReservesMemory` and `TestReadsPrecedeNewCommandsWithoutStarvingThem` in internal/gateway/resp.
