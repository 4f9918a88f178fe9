# A Redis write that was sent before a refusal was read took effect

- **Found by:** a model testing the Redis gateway.
- **Symptom:** a client sent `SET data <5 MB>`, paused for 0.8 s, sent `SET ready 1`, and then read `TRYAGAIN` and `OK`. Any other failure, such as a timeout of `ROOTCAST.WAITKEY`, had the same race.
- **Cause:** "send, then read the failure" and "read the failure, then retry" leave the same socket queues, and the gateway looked only at those.
  The [grace period](redis-write-behind-discarded-command.md) of 0.5 s hid that for short pauses, and refused valid retries.
- **Fix:** the kernel knows the order. Before each write while the guard is armed, the gateway registers the socket twice in an epoll instance of its own, for input and for output space (`eventOrder`).
  The client's `send` and `recv` each append one entry to the ready list. Input disarms the guard only if the read is first. The grace period is gone.
- **The same mistake elsewhere:** the goroutine that writes queued replies missed input that was read but not yet classified, so a mutex now covers both steps.
  An `EXEC` that was sent after the failure was read applied writes that had been queued behind it. It now gets `TRYAGAIN`.
- **Cost:** an uncontended mutex for each read. After a failure, up to nine more system calls for each reply, and one descriptor until the connection's next input. Without a free descriptor, the guard stays armed.
  `epoll_wait(2)` does not promise the order of the ready list, so the tests check it on the running kernel.
- **Rejected:** withholding a failure's last byte until the client has read the rest. A client that expects a reply from one `recv` would lose its framing.
  Writing only once all earlier replies are read would remove the limit below, but the queued refusals would need the memory whose lack caused them.
- **Limit:** the list shows only the client's first read. If that takes an earlier reply but not the failure, only the queues decide, as before. A proxy that reads for the client hides its order.
- **Tests:** `TestRedisDiscardedCommands/send_before_read` in test/e2e. `TestDiscardedCommandArmsGuardUntilReplyIsRead`, `TestRestOfDiscardedCommandContinuesPipeline`
  and `TestTransactionQueuedBehindFailureContinuesPipeline` in internal/gateway/resp.
