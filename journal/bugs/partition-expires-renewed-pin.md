# A partition expired a renewed pin

- **Found by:** a model testing snapshots under faults.
- **Symptom:** A broker renewed a pin on a cut-off member for 20 s, moved to another member, and got the final `ErrSnapshotExpired`.
- **Cause:** The other members' adopted pins and the holder's last report had lapsed.
- **Fix:** That of [the restarted member](restarted-member-expires-live-pin.md).
- **Cost:** The same.
- **Tests:** `TestExpiryIsRetryableWhileAnEarlierParentMayHaveThePin`.
