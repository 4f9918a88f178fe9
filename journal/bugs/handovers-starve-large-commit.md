# Equally slow leaders hand over in turn, and each handover restarts a large commit

- **Found by:** a model testing release 0.9.0. File positions are of that release.
- **Trigger:** ordinary fault. Every member's uplink carries 300 kB/s, and stalls for 220 ms each second, as for a retransmission. One client puts 1.2 MB, which needs about 11 s.
- **Symptom:** status 3. The leader logs "another member answers sooner", and hands over every 6 to 8 s. The members send over 7 MB for a commit that needs 2.7 MB. Without the stalls, 12 of 12 such puts succeeded.
- **Cause:** internal/member/raftnode/monitor.go:181 exempts a leader that stages a commit only at the largest congestion window. Below it, an idle follower answers sooner, although its link is as slow. The handover discards the staged fragments (internal/member/proposal/stager.go:176).
- **State:** open.
- **Test:** the scenario of this name, which is expected to fail.
