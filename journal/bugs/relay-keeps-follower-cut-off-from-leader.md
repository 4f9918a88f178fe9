# Relays stay on a follower that cannot reach the leader, so their racks lose locks, barriers and Latest reads

- **Found by:** a model testing release 0.9.0. File positions are of that release.
- **Trigger:** One ordinary fault: a follower's connections to the leader are dropped, and the leader's to it work, as after a firewall rule. The store is quiet.
- **Symptom:** For the whole 30 s, every Latest read and barrier in their subtrees fails with "no contact with a majority". `rootcast lock` kills its program. Puts succeed, on the leader link. Relays move only once the follower lags, which took about 100 commits.
- **Cause:** internal/member/raftnode/events.go:176: each message from the leader advances `QuorumTime`, so the follower reports itself healthy, though it cannot forward or confirm anything. `isPartitioned` (progress.go:51) skips the case in which the control link has failed too. Probes read only local state.
- **Fix:** [path checks](../path-checks.md). A Latest read succeeded again after 3 s.
- **Cost:** two small requests, four times a second, from each broker whose requests fail.
- **Tests:** `TestRelayLeavesMemberThatFailsRequestsUntilItRecovers`, and the scenario of this name.
