# A watch never delivered a large change over a slow link

- **Found by:** a model testing watches in deep trees.
- **Symptom:** Below two relays and a delay of 600 ms, a watch delivered neither a commit of over 256 KiB nor an error.
- **Cause:** Each hop halved the timeout of a later page, and every retry started again.
- **Fix:** A later page is forwarded with 30 s. A retry joins the open call, or gets its cached reply.
- **Cost:** None.
- **Tests:** `TestRetryOfAWatchPageGetsTheReplyToAnEarlierAttempt`.
