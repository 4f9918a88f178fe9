# A leader whose port drops only full-size packets is never replaced, and no large commit succeeds

- **Found by:** a model testing release 0.9.0. File positions are of that release.
- **Trigger:** One ordinary fault: the leader's switch port has an MTU of 8,950 bytes in a network of 9,000. A client puts 100 kB.
- **Symptom:** The put fails after 40 s with "the member has no contact with a majority of the commit group", and the leader is unchanged. With large puts on eight brokers, the checker also saw other clients lose leases of 10 s on four or five brokers (2 of 2 episodes, with an MTU of 4,000), since renewals share the stalled bulk link.
- **Cause:** TLS handshakes and pings fit in the MTU. So each redial of a follower's bulk link gets a pong, which clears `HasFailed` (internal/member/peernet/link.go, `HandleFrame`), and with it `bulkDownTicks` (internal/member/raftnode/progress.go:52). The next forwarded commit stalls the link again, so `isPartitioned` never holds. The leader never receives the commit, so it has no stalled entry either.
- **Fix:** after a failure, a path counts as working only once a [probe](../path-probes.md) of 64 KiB has passed it. The follower forwards no large commit until then.
- **Test:** `TestFollowersReplaceLeaderThatLosesLargePackets`, `TestSmallCommitsPassLargeOnesThatNoLeaderCanReceive`, and the scenario of this name.
- **Cost:** after a bulk link's failure, large commits wait for the probe, which takes about two ticks.
