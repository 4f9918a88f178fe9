# A leader with a hung disk and a cut link kept leading

- **Found by:** a model testing the fix for [a leader's hung disk](leader-with-hung-disk-keeps-leading.md). Release 0.5.0 has it too.
- **Symptom:** The leader reached one of two healthy, connected followers. Once its disk hung, no write succeeded.
- **Cause:** The leader decided on the handover, and cannot distinguish a voter that is down from one that only it does not reach. Its heartbeats made the reached follower ignore the other's pre-votes.
- **Fix:** The followers decide (`stallMonitor`). One whose commit index has waited 4 s for the leader requests pre-votes, as a voter without a leader does. Once a majority without the leader requests them, it raises its term. Time that its own disk or state machine explains does not count. There is no new message.
- **Rejected:** Raft's own campaign forgets the leader, and the next heartbeat aborts it. Working links are no evidence of a majority, because a recovering member has them and cannot vote. The leader's rule stays: it also covers a current follower that receives no new entry, and so sees no stall.
- **Cost:** The term ends after 4 s, and the case's write succeeds after 6 s. If the cut-off voter's idle disk hangs too, the term ends without a successor, and Latest reads stop. The followers that the leader reaches must be of this release.
- **Tests:** `TestFollowersReplaceLeaderWithHungDiskAndBlockedLink` and `TestFollowersReplaceLeaderWithHungDiskThatReachesOnlyALaggingOne`. `TestLeaderWithBlockedLinkKeepsItsTermWhileItDelaysNoFollower` checks that a working leader stays.
