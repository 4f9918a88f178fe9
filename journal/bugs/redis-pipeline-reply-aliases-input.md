# A pipelined GET returned bytes of other commands, and of other users

**Found by** a model testing the Redis gateway.

**Symptom.** In a pipeline without `MULTI` that reads a key which it has just set, 518 of 1,000 replies of 512 bytes or more held other bytes.
A client that read late got what another Unix user had sent.

**Cause.** A pending step refers to the connection's input buffer. A later step of the same group answered from that value, and a reply keeps
a value of 512 bytes or more by reference. Another goroutine writes the reply, after the buffer has been refilled or returned to the pool.

**Fix.** `finishSteps` copies the steps' values if the group has several steps and one of them reads values. A pipeline of writes alone still copies nothing.

**Elsewhere.** Every other caller of `appendSharedValue` and `aliasString` was read. A batch's values are new memory for each reply, spilled
argument blocks are never overwritten, and `PING`, `MULTI`, the key locks and `WATCH` already copy.

**Cost.** One copy of each written value in a pipeline that also reads.

**Tests.** `TestRedisPipelineReadsItsOwnWrites` (test/e2e) failed without the fix. It and `TestRedisMixedPipelinesUnderFaults` use values on both sides of each size threshold.
