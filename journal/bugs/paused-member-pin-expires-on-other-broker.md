# A second broker reported a paused member's pin as expired

- **Found by:** a model testing [an earlier fix](restarted-member-expires-live-pin.md) through another broker.
- **Symptom:** Two members restarted while the third, which had the pin, was paused. The read got the final `ErrSnapshotExpired`, and succeeded after the pause.
- **Cause:** Only the broker that had renewed the pin knew that it might still exist.
- **Fix:** A member's refusal of a pin is retryable while a peer has been silent for under 15 s, and until that peer has had time to report. A paused peer renews nothing, so its pins end by then.
- **Cost:** A real expiry is reported up to 15 s later after a member hangs or is cut off, or after a member starts while another is down. A member that exits delays nothing.
- **Not covered:** a pin that was renewed only on a member that has been cut off for over 15 s, when its reader then changes brokers.
- **Test:** `TestExpiryIsRetryableWhileAPausedPeerMayHaveThePin`.
