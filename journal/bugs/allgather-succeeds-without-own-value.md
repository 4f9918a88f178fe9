# An allgather succeeded with another call's value in its own position

- **Found by:** a model testing job starts, with a rank that restarted after its broker had died.
- **Cause:** No client looked at its own value. Even if the store keeps the newest one, the predecessor can complete the round before its successor's put or arrival.
- **Fix:** A call fails with `ErrBarrierAborted` if its rank's value has another ticket and other bytes.
- **Limit:** The other ranks then have the dead rank's value, as a round can complete with a dead rank for 10 s.
- **Tests:** `TestAllgatherFailsIfItsRankHasAnotherCallsValue`, `test_allgather_fails_with_another_calls_value`.
