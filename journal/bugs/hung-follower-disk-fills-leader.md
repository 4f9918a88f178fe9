# A follower's hung disk filled the leader's disk

**Found by** a model testing disk faults.

**Symptom.** With 100 MiB of data, the leader's log grew to 4.3 GiB, the leader failed with a full disk, and writes stopped.

**Cause.** A checkpoint transfer pinned the log without a bound, and never failed, because the receiver's loop answered pings while its disk hung.

**Fix.**

- A transfer fails after 30 s without a chunk reply, which also releases its snapshot.
- It pins the log only while that is smaller than 2 GiB or than the checkpoint. A slower receiver gets another checkpoint.
- A receiver refuses a new transfer while more than one window of chunks waits for its disk, so the retries take none of its memory.
- The segment pool takes the first spare that is large enough. One small spare used to block the reuse of all others.

A member whose disk is full for another reason still drops log only after a new checkpoint, for which it needs room.

**Tests.** `TestFollowerWithHungDiskRetainsNoLogOrMemory` (internal/member), `TestSmallSpareDoesNotBlockReuse` (internal/member/storage).
