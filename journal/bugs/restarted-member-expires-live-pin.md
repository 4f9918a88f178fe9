# A restarted member reported a live pin as expired

- **Found by:** a model testing snapshots under faults.
- **Symptom:** Two members restarted while the third, which had the pin, was paused. A read at that version got the final `ErrSnapshotExpired`, and succeeded 3 s later.
- **Cause:** A member knows only the pins of the peers that have reported since its start.
- **Fix:** A broker makes an expiry retryable for 15 s after its own last renewal of that pin through an earlier parent. Waiting for every silent member was rejected: one dead member would then turn every real expiry into a timeout.
- **Cost:** After a change of parent, a real loss of a pin is reported up to 15 s later. The member's own rule for [other brokers](paused-member-pin-expires-on-other-broker.md) has the same bound.
- **Tests:** `TestExpiryIsRetryableWhileAnEarlierParentMayHaveThePin`.
