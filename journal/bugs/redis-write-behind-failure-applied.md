# A write that waited behind a failed Redis command was applied

- **Found by:** a model testing the Redis gateway.
- **Symptom:** a `SET` behind `BARRIERABORTED` or `TRYAGAIN` got `OK` if it came in a later socket write, or waited more than 4 s.
- **Cause:** the refusal ended if the socket had been empty at the read before the failure. It also had a timeout.
- **Fix:** `pipelineGuard` has no timeout. While it is armed, each write of replies first asks the kernel for unread input (`SIOCINQ`), and each
  read asks for unread replies (`SIOCOUTQ`). Only input that the client can have sent after it read every reply disarms it.
- **Cost:** up to three ioctls for each read and reply, only after a failure. A connection that always has a command in flight gets `TRYAGAIN` for writes until it has none.
- **Rejected:** a timeout for input that arrives after the first error. A barrier could then run directly behind a refused write.
- **Limit:** the ioctl and the write are two system calls. Input that arrives between them looks like a retry if the client also reads the reply before the gateway's next read.
- **Tests:** `TestRedisDiscardedCommands/split_pipeline` and `/unread_failure` in test/e2e.
