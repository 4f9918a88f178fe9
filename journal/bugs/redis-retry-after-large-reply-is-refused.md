# A retry was refused after a failed pipeline with a large reply

- **Found by:** a model testing the Redis gateway.
- **Symptom:** a client read the replies to a `ROOTCAST.WAITKEY` that timed out and to a `GET` of 100 kB. Its next write got `TRYAGAIN` in up to 138 of 2,000 trials.
- **Cause:** `drainQueue` lowers `queuedBytes` after its write. The client could read and send in between, and `updateGuard` then counted the reply as unread.
- **Fix:** the guard counts the unwritten bytes itself, and its mutex covers both the write and the decrement. 0 of 2,000 writes were refused.
- **Cost:** one lock for each queued reply and each `writev`.
- **Test:** `TestInputAfterQueuedReplyIsReadDisarmsGuard` in internal/gateway/resp.
