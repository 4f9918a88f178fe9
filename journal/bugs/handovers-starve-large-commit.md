# Equally slow leaders hand over in turn, and each handover restarts a large commit

- **Found by:** a model testing release 0.9.0. File positions are of that release.
- **Trigger:** ordinary fault. Every member's uplink carries 300 kB/s, and stalls for 220 ms each second, as for a retransmission. One client puts 1.2 MB, which needs about 11 s.
- **Symptom:** status 3. The leader logs "another member answers sooner", and hands over every 6 to 8 s. The members send over 7 MB for a commit that needs 2.7 MB. Without the stalls, 12 of 12 such puts succeeded.
- **Cause:** internal/member/raftnode/monitor.go:181 exempts a leader that stages a commit only at the largest congestion window. Below it, an idle follower answers sooner, although its link is as slow. The handover discards the staged fragments (internal/member/proposal/stager.go:176).
- **Fix:** three causes remained in release 0.10.0. The leader took the rate of its last fragment for its own, which is low after a stall, and now takes at least the log's rate. Fragments for a lagging follower were not counted against its link's window, so up to 500 kB queued on both links. And nothing remembered that a handover had not helped, which [a trial](../slow-leader.md#evidence-for-a-second-handover) now does.
- **Test:** `TestLeaderStaysIfAllLinksStallAlike`, `TestFullLinksCauseAtMostOneHandover`, `TestSlowSuccessorStaysUnlessItsLoadWasCarried`, and the scenario of this name.
- **Cost:** a successor that is slow from its first seconds through its own fault stays for up to 5 minutes, unless it delivers less than half of its predecessor's rate.
