# A write between two reads of a failed pipeline's replies was applied

- **Found by:** a model testing the Redis gateway.
- **Symptom:** a client read 90 kB of a value of 100 kB, sent a `SET`, and then read the rest and `BARRIERABORTED`. With a paused broker, 10 of 10 such writes were applied.
- **Cause:** `eventOrder` shows only whether the client first read or first sent. The kernel reports a read for each buffer that it frees, so a read of the value passed for a read of the failure.
- **Fix:** a pipeline's first failure starts a write of its own, and is held until the client has read all earlier output (`heldReplies`). Input that arrives meanwhile cannot be a retry,
  and the next read is that of the failure. The connection is parked during the wait, and keeps serving input. There is no timer. 0 of 10 writes were applied.
- **Cost:** one more read for a client whose failure follows other replies. A held reply is lost if the broker stops, like a queued one.
- **Changed test:** the case read the failure while the broker was still stopped, which no longer returns. It now does so only if the socket holds the failure. It still fails 10 of 10 without the fix.
- **Failed attempt:** holding the last reply behind *any* unread output of a failed pipeline. ioredis tasks that share a connection then always retried before they had read the last reply:
  200 tasks without a backoff made no progress in 8 s, against 61 ms. Holding it only behind 32 KiB did the same to 5,000 tasks with a backoff of 10 ms.
- **Limit:** so a client that has read the first failure, sends a write, and reads all remaining replies before the gateway looks, counts as retrying. It knew of the failure when it sent.
- **Rejected:** writing the failure after a delay, and refusing the next input because its order is unknown. That refuses a valid retry.
- **Test:** `TestInputBetweenReadsContinuesPipeline` in internal/gateway/resp.
