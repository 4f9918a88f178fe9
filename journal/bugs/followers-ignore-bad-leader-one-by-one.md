# Followers leave a leader with a wrong MTU one at a time, so commits stop for 18 s and locks are lost

- **Found by:** a model testing release 0.9.0. File positions are of that release.
- **Trigger:** One ordinary fault in a quiet store: the leader's switch port falls to an MTU of 1,500 bytes in a network of 9,000. One client then puts 1,800 bytes.
- **Symptom:** With five members the put took 18.5 s. Three followers logged "check the MTU", 5 s apart. An unrelated `rootcast lock`, with default flags, killed its program and exited with 2. With three members and few commits, the checker saw the same in two steps: 11.8 s, and leases of 10 s lost on four of eight brokers (seen once).
- **Cause:** The large packets never reach the leader, so it has no stall of its own. Only a follower that forwards one loses its bulk link. After 1.7 s and `stalledCommitTicks` it ignores the leader (internal/member/raftnode/progress.go:38), but the others still answer heartbeats and refuse its pre-votes. Its relays move to the next follower, which starts from zero. The leader stays until it has lost a majority in this way. Renewals wait on the same links meanwhile, and log time advances.
- **Fix:** the first follower's failure makes all followers [probe](../path-probes.md) the leader with large packets. Those that fail ignore it after 2 s, in place of 3 s.
- **Test:** `TestFollowersReplaceLeaderThatLosesLargePackets`, and the scenario of this name.
- **Cost:** one more connection and 64 KiB for each probe.
