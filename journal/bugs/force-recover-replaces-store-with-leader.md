# `force-recover` replaced a store that had a leader

- **Found by:** a model testing recovery under partitions.
- **Symptom:** One follower of an idle store was cut off from the leader. The command succeeded there, and all tokens became invalid.
- **Cause:** The command took "the store has a leader" for one member's refusal, and asked the next. The other follower joined the new store although it had a leader.
- **Fix:** The command [refuses if any member knows a leader](force-recover-ignores-running-majority.md). A member that has a leader joins no forced recovery.
- **Cost:** None.
- **Tests:** `TestForceRecoverRefusesLeaderThatAnyMemberReports` and `TestFollowerWithLeaderJoinsNoForcedStore`.
