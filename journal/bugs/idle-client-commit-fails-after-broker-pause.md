# An idle client's commit had no outcome after a pause of its broker

- **Found by:** a model testing `exec`.
- **Symptom:** a pause of 5 s failed a job, if other jobs had turned over the deduplication window since its launcher's last commit.
- **Cause:** the commit carried the connection's old log index. The paused broker's refusal came after the attempt's timeout, so the body could no longer change, and every retry was below the horizon.
- **Fix:** a commit takes a log index that is over 5 s old from a new handshake, in Go and C. A paused broker then delays the handshake, and nothing is uncertain.
- **Cost:** one local handshake for a commit that follows 5 s without one.
- **Tests:** `TestCommitAfterIdleTimeHasRecentLogIndex`, `test_commit_with_old_log_index_is_not_sent_to_paused_broker`.
