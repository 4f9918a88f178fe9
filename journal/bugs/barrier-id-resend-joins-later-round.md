# A resent ID counted again after two later rounds

**Found by** a model testing barriers.

**How it showed.** A call lost its reply, two later rounds were deleted, and its resend released a peer from a fourth round.

**Cause.** The lookup searched the name's last two outcomes.

**Fix.** It searches all. Two simpler forms were rejected by calculation:

- A plain scan costs each new call up to 262,144 searches. Instead each 256 records, or 65,536 callers, get an immutable Bloom filter.
- A ticket had 40 bits. Against 8 million recorded callers of one name, one round in 130,000 would have released a new call by
  collision. An ID now has 63 bits of its hash, held as two callers of its rank, which needs no new format.

A broker or client of 0.4.0 records only 40 bits, and those are still searched in two rounds. An ID whose record was evicted cannot be told from a new one.

**Cost.** A rank with an ID takes 16 bytes instead of 8 in holds and records. The filters take 4 bytes for each recorded caller, about 32 MiB at most.

**Test.** `TestCallIDIsFoundInEveryRecordedRound`, `TestRedisBarrierIsResentAfterBrokerRestart`.
