# 4 MiB of unread replies were charged as 104 MiB

- **Found by:** a model testing the Redis gateway.
- **Symptom:** while one client had not read 1,500 replies of 3,000 bytes, every other client's wide `MGET` was refused at once.
- **Cause:** a queued reply kept the reservation for the largest possible result of its read. A command that found no memory did not wait, so no
  stalled client was evicted.
- **Fix:** a reply whose reservation is far above its size is copied, and keeps only that size. A command that lacks memory waits for the large
  connection.
- **Cost:** one more copy of a reply that has a value of at least 512 bytes, unless it is large and its reservation fits it.
- **Tests:** `TestRedisUnreadRepliesAreChargedTheirSize` in test/e2e, and `TestCommandWaitsForEvictionOfLargestQueue` in internal/gateway/resp.
