# A user's stream delayed its own job's start

The manual says that the [default limit](../fair-share.md) slows no fence, allgather or occasional commit. No release had the bug.

- **Cause:** Only the leader exempted them. After refusing a stream, a broker queued every commit of that user behind it.
- **Fix:** Occasional commits and fences have their own queues, and enter them only after one of them was refused. The leader still counts them against a grant's rate.
- **Rejected:** Never queuing them without a grant's rate. Past the 4M exempt commits, a million ranks would then retry against the leader.
- **Tests:** `TestOccasionalCommitAndFenceDoNotWaitBehindStream`, which fails without the fix, and `TestRateCoversStreamAndOccasionalCommitsTogether`.

A restricted user kept 3,000 puts in flight on one leaf, beside a light user. Real processes on 8 cores, three rounds each, in ms:

| On the stream's broker | Without the stream | Before | After |
|---|---|---|---|
| A fence of 8 ranks | 4 to 8 | 380 to 421 | 3 to 5 |
| A fence of 4,000 ranks | 43 to 60 | 2,423 to 3,635 | 42 to 71 |
| An allgather of 8 ranks | 6 to 7 | 489 to 606 | 5 to 8 |
| One put by each of 4,000 sessions | 66 to 114 | 2,678 to 3,037 | 80 to 101 |
| The same as root, whose fences never waited | | 1,003 to 1,626 | 69 to 89 |
