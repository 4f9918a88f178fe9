# A relay without commits stayed on a follower whose input was late

- **Found by:** a model reading how the quorum age is computed.
- **Symptom:** In a simulation, a follower got each version 800 ms after the others, and reported no lag. A relay that served only token reads stayed on it.
- **Cause:** The quorum age omits the time in transit from the leader. A relay's probes measure that lag, but they asked only for versions that its own commits or that follower had returned.
- **Fix:** The probes also ask for the version in the leader's last heartbeat. A relay has a link to the leader as soon as one read of a newer version is late.
- **Cost:** None. The quorum age itself still omits the time in transit.
- **Tests:** `TestRelayWithoutCommitsLeavesFollowerThatReportsNoLag`.
