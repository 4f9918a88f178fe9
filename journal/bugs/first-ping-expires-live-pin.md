# A member that had just restarted reported a live pin as expired

- **Found by:** `TestRestartedMemberForwardsToAHolder`, when a change moved its timing. It was not shown on real processes.
- **Symptom:** The member answered a pin with `ErrSnapshotExpired`, although the leader held it.
- **Cause:** A peer's first ping ended the doubt about its pins. But a peer reports them in answer to this member's ping, which can be later.
- **Fix:** The first ping starts the same wait for a report as one that ends a silence.
- **Cost:** A true expiry stays retryable for 0.5 s after a restart.
- **Test:** `TestRestartedMemberForwardsToAHolder`.
- **Change of the test:** It fetched nodes without a pin, and passed only if the holder's report came first. A member keeps `ErrSnapshotExpired` for such a fetch, so that a read at the head starts again. Every exact read pins first, and a broker whose parent changed since that pin makes the expiry retryable. The test now pins first too, and allows 0.5 s in all for the pin and for a true expiry. A second model checked this, and added that bound. It has since become [stricter](../restored-test-checks.md).
- **Lead, from reading only:** A fetch can still get a final expiry if its forwarded pin's holder restarts between the two, while the only other holder has been paused since before the parent started.
