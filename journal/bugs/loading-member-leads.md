# A member that is loading a checkpoint leads, and applies nothing

- **Found by:** a model reviewing release 0.9.0.
- **Symptom:** in the simulation, such a member stayed the leader for the whole load.
- **Cause:** Raft continues during the load, and nothing moved leadership away.
- **Fix:** it starts a handover each second. Refusing to campaign was rejected: it may have the longest log, so that nobody else could win.
- **Test:** `TestLeaderThatLoadsCheckpointHandsOver`.
- **Cost:** if no successor can take over, commits are refused for 0.4 s of each second of the load.
