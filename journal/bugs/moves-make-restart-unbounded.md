# Moves started no checkpoint, so a restart took as long as the load

- **Found by:** a model testing restarts after load.
- **Symptom:** After 25 s of moves a restart took 21 s, against 0.9 s after the same changes as puts.
- **Cause:** The checkpoint threshold, the log kept for an absent member and the tail in memory all counted log bytes.
- **Fix:** Each counts the larger of the size and [the cost of commands](../command-cost.md). That restart takes 1.2 s.
- **Cost:** Such a load writes checkpoints: 10 in those 25 s.
- **Test:** `TestMovesStartCheckpointsAndEndTheLogOfAnAbsentMember`.
