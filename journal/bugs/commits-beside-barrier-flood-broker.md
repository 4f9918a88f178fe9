# Commits during a barrier call opened thousands of connections

- **Found by:** a model testing the clients' fixes.
- **Symptom:** while a Go client waited at a barrier, its 10,000 concurrent commits of 40 KiB took 17,000 of the broker's descriptors, and another client's reads timed out.
- **Cause:** each attempt above 32 KiB dialed its own connection, which bypassed the flow control of both the client and the broker.
- **Fix:** these commits share one second connection to each endpoint.
- **Cost:** that connection stays open until `Close`, and has its own 64 MiB of unanswered requests.
- **Tests:** `TestLargeCommitsDuringBarrierShareOneConnection`.
