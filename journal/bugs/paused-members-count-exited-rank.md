# A rank that exited while all members were paused released its peers

- **Found by:** a model testing barriers under pauses of the members.
- **Symptom:** rank 1 passed a barrier 13 s after rank 0 had exited.
- **Cause:** log time omits a pause of the leader, so the rank's hold did not expire, and the peer's arrival could enter the log before the withdrawal.
  Only an election made holds provisional, and a renewal that had waited in a socket cleared that mark again.
- **Fix:** a leader logs a pause once it has omitted 1 s. For 10 s of log time after that or an election, a round completes only with holds that answer a challenge. It needs feature level 5.
- **Cost:** one more log entry and round trip for each barrier in those 10 s.
- **Tests:** `TestDelayedRenewalCompletesNoRoundAfterInterruption`, `TestPausedLeaderChallengesHolds`.
