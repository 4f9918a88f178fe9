# A member that had just restarted reported a live pin as expired

- **Found by:** `TestRestartedMemberForwardsToAHolder`, when a change moved its timing. It was not shown on real processes.
- **Symptom:** The member answered a pin with `ErrSnapshotExpired`, although the leader held it.
- **Cause:** A peer's first ping ended the doubt about its pins. But a peer reports them in answer to this member's ping, which can be later.
- **Fix:** The first ping starts the same wait for a report as one that ends a silence.
- **Cost:** A true expiry stays retryable for 0.5 s after a restart.
- **Test:** `TestRestartedMemberForwardsToAHolder`.
