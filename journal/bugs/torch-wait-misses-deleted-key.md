# A torch `wait` missed a key that was set and deleted, and `barrier` missed an `add`

- **Found by:** a model testing the client libraries.
- **Symptom:** Both timed out where a TCPStore returns. With a timeout of 1 ms, most writes failed too.
- **Cause:** `wait` saw only present keys, and `barrier` only the release key that another `barrier` writes. Writes had no minimum timeout.
- **Fix:** `wait` asks the leader, with `unchanged_since`, whether the awaited key was deleted. That condition also fails if the store cannot tell, which would end the wait without the key. So the commit first tests a sibling that nobody writes. `barrier` also reads its count from the broker once a second. Every request gets at least 1 s.
- **Rejected:** A watch from the wait's first snapshot does not report a key that was set and deleted. A tombstone from `delete_key` would use quota in every job.
- **Cost:** A waiter makes a commit after 1, 2, 4 and so on seconds: 10 in a wait of 300 s.
- **Tests:** `test_wait_counts_only_a_key_that_existed`, `test_add_completes_barrier` and `test_short_timeout_fails_no_write`.
