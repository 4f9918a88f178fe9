# With one member dead, relays stay on a follower that forwards nothing, so barriers and renewals fail while commits succeed

- **Found by:** a model testing release 0.9.0. File positions are of that release.
- **Trigger:** Two ordinary faults, at any commit rate: one of three members is dead, and the path from the other follower to the leader drops large packets (a wrong MTU, as in F9).
- **Symptom:** Small commits and Latest reads succeed. Every barrier, renewal and large commit below those relays failed for the 20 to 40 s observed, and `rootcast lock` killed its program.
- **Cause:** internal/member/raftnode/proposer.go:261 refuses every forward while the bulk link is down, but `computeHealth` (internal/member/replica.go:217) does not report that. `isPartitioned` (raftnode/progress.go:38) rightly does nothing without another majority. Arrivals and renewals use only the parent link (internal/broker/forward.go), and a relay prefers any healthy follower to the leader.
- **Fix:** [path checks](../path-checks.md), which include the leader. A barrier succeeded again after 4 s.
- **Cost:** two small requests, four times a second, from each broker whose requests fail. Relays read from the leader until the follower passes a check.
- **Tests:** `TestRelayMovesToLeaderIfNoFollowerForwards`, and the scenario of this name.
