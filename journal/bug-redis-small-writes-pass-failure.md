# Hundreds of separate writes pass a failure (open)

- **Found by:** a model testing the Redis gateway.
- **Symptom:** ioredis issued a barrier and 1,000 `SET`s without `await`. The barrier was aborted, about 278 writes were refused, and the rest were applied.
- **Cause:** the kernel charges an overhead for each `write`, so 278 small ones, under 20 KiB, fill the socket. `waitForBlockedSender` recognizes a full socket only from 128 KiB on.
- **Considered, not tried:** counting commands too. The wait precedes the commands of a read, and so small a backlog can arrive in the read that has the failing command, before the guard is armed.
  The gateway would have to hold back replies that it has already built. It also cannot tell 278 writes from one write of 278 commands, so ordinary failed pipelines would wait too.
- **Test:** the case `redis-small-writes-pass-failure` in test/known-issues, which is expected to fail.
