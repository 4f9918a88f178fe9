# A wait for a command's memory made go-redis apply an earlier write twice

- **Found by:** a model testing the Redis gateway.
- **Symptom:** on a healthy store, while two other clients sent an `MSET` of 28 MB each, the pipeline `INCR a; SET b <200 KB>` took 8 s. The client resent it after 5 s, and the counter ended at 2.
- **Cause:** a command that does not fit the input buffer waited up to 13 s for each block of memory, outside its timeout. A refusal closed the connection,
  which also makes a client resend. The earlier writes of the pipeline were already committed.
- **Fix:** the waits for input memory count toward the command's timeout, and share the deadline of a failed pipeline. The time that the client takes to send does not count.
  After a refusal the gateway frees the command's memory, reads and drops its remaining bytes (`discardedCommand`), and replies `TRYAGAIN`. The connection stays open.
  The writes behind it are refused, and an open transaction aborts. Later reads precede a large command for at most 1 s, so that they do not use up its timeout.
- **Cost:** a large command gets `TRYAGAIN` after waiting 4 s for memory, where it could have succeeded after 13 s.
  A model testing the gateway counted the `SET`s that succeeded, in one run each. With this fix, every failure was a `TRYAGAIN` within 4.4 s.
  The longer wait is unsafe even before a pipeline's first commit: that commit could then coincide with the client's timeout, and be resent.

  | Clients | Value | With this fix | 0.5.0 |
  |---|---|---|---|
  | 32 | 4 MiB | 128 of 128 | 128 of 128 |
  | 128 | 4 MiB | 139 of 256 | 256 of 256 |
  | 32 | 16 MiB | 46 of 64 | 64 of 64 |
  | 400 | 4 MiB | 88 of 400 | 230 of 400 |

- **Tests:** `TestCommandWithoutMemoryIsDiscardedWithinTimeout`, `TestWaitForInputMemoryCountsTowardItsCommandOnly` and `TestOverdueLargeCommandPrecedesLaterReads` in internal/gateway/resp.
