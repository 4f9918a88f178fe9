# A resumed relay made a dead rank complete a barrier

- **Found by:** a model checking a record of clients' requests against the promises. Release 0.5.0 has it too.
- **Symptom:** A leaf died while its relay was paused. When the relay resumed 20 s later, about one barrier in eight was released with that leaf's rank.
- **Cause:** A hold has no send time, so one that had waited in the relay's socket counted for another 10 s.
- **Fix:** From feature level 5, a hold that is revived after its expiry is provisional until its broker answers a challenge. That covers a renewal of the same epoch, wherever it was delayed.
  A first arrival or a new epoch revives nothing, so a server whose heartbeat is 2 s late also refuses its children's holds for 0.5 s. A live broker sends them again.
- **Rejected:** Starting the store's confirmation period at each revival. The answer to a challenge can look like a revival, so the period might never end.
- **Cost:** One challenge after a revival, and up to 0.5 s after a pause.
- **Limit:** Such a hold that is delayed elsewhere, as in the network or a relay of an earlier release, still counts for 10 s from when it reaches the log. Only a challenge in every round would prevent that.
- **Tests:** `TestDelayedRenewalsDoNotReviveExpiredHold`, `TestResumedRelayForwardsNoArrivalOfDeadLeaf`.
