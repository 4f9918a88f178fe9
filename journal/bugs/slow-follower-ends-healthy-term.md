# A follower with a slow link ended a healthy leader's term

- **Found by:** a model testing [the followers' rule for a stalled leader](hung-leader-with-cut-link-keeps-leading.md).
- **Symptom:** One append took over 4 s to reach a follower. Once the other was cut off from the leader, each term was ended, and Latest reads stopped.
- **Cause:** The follower counted that time as waiting for the leader.
- **Fix:** It does not count while the follower has committed its whole log and parts of a frame arrive on the leader's bulk link. With uncommitted entries it still counts, since a leader with a hung disk keeps sending.
- **Test:** `TestFollowerThatStillReceivesEntriesKeepsItsLeader`. Limiting a simulated machine's bandwidth did not show the bug, because that delays the heartbeats too.
