# A voter that had just become the only one could not be forced

- **Found by:** the simulation of membership changes, which a model ran.
- **Symptom:** Two voters committed the removal of one, and the other lost power. `force-recover` was refused as unnecessary. With that fixed, the new store awaited the removed member.
- **Cause:** A late answer gave the voter a quorum of itself. And a forced store kept only the changes that its disk recorded as committed, although a peer had reported the removal.
- **Fix:** An answer does not advance a sole voter, which may always be forced. The forced store keeps a known membership whose entry is in its log.
- **Tests:** `TestSoleVoterAcceptsForcedRecoveryAfterLateAnswer`, `TestForcedRecoveryKeepsCommittedRemovalInLog`.
