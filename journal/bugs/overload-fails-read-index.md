# Under overload, followers report a lost majority, and all relays move to the leader

- **Found by:** `TestOverloadedStoreCommitsAtItsCapacity`, once brokers [checked their paths](../path-checks.md) and a busy leader [stayed](../slow-leader.md#evidence-for-a-second-handover).
- **Symptom:** with links for 1,000 commits a second, the rate fell to 621 to 685 in seeds 1 to 4.
- **Cause:** a follower failed a ReadIndex after 0.8 s, although the leader's answers were only queued. Only the leader passed the brokers' checks.
- **Fix:** the 0.8 s count from the last answer to any request. The same interval now has 933 to 1,025 commits a second.
- **Test:** `TestReadIndexOutlastsItsTimeoutWhileAnswersArrive`, and that test.
- **Cost:** a Latest read at a follower with a lasting delay is late, where it was refused.
