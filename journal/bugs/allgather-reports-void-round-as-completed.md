# An allgather reported a round without values as completed

- **Found by:** a model testing two pauses of one rank. Its value expired during the first, so the round was released without values, and had to be repeated. After the second it got "the allgather completed too long ago", went on, and gave its peer the next step's value.
- **Cause.** Only an empty listing at the release's version marked such a round. Once that snapshot had expired, the clients assumed values.
- **Fix.** From feature level 8, the round's outcome records whether it had values, and a recall returns that. A client that cannot learn it, because the outcome is evicted or a node is older, fails with `ErrBarrierAborted`.
- **Limits.** Programs that are built on the libraries of 0.9.0 send no recall, and keep the bug.
- **Test.** `TestLateRankGetsItsAllgather` in test/e2e, `test_late_rank_gets_its_allgather` in clients/tests, and `TestExpiredAllgatherClaimsOnlyAKnownCompletion` in client.
