# `force-recover` continued an old log beside a running majority

- **Found by:** a model testing recovery under partitions.
- **Symptom:** A voter had missed the growth from three to five voters, and was cut off with an empty one. The command continued its log, although the other three had a leader.
- **Cause:** The command only dialed the voters. The member that it asked decided alone, from its own membership and the peers that it reached.
- **Fix:** The command first reads the status of every member of the cluster file. It refuses if any knows a leader. It skips a voter that does not reach a running member with a longer log, or with another store.
- **Cost:** One status request to each member. A member that does not answer it counts as absent.
- **Tests:** `TestForceRecoverRefusesLeaderThatAnyMemberReports` and `TestForceRecoverComparesLogsThatVoterDoesNotReach`.
