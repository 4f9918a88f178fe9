# After a pause of its broker, a waiting allgather failed

- **Found by:** a model testing allgathers under faults. A rank's broker was paused for 20 s while the round completed. The rank got `ErrSnapshotExpired`, and the others got the values. A restart of the members did the same.
- **Cause.** The release deleted the keys, so the values existed only in the members' recent snapshots.
- **Fix.** The state machine retains them until every rank has sent a receipt, and a late rank recalls them. See [retained-allgather-values.md](../retained-allgather-values.md), which also has the costs and limits.
- **Test.** `TestLateRankGetsItsAllgather` in test/e2e, `test_late_rank_gets_its_allgather` in clients/tests, and recall_test.go in statemachine.
