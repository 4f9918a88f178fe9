# A partition expired a renewed pin

- **Found by:** a model testing snapshots under faults.
- **Symptom:** A broker renewed a pin on a cut-off member for 20 s, moved to another member, and got the final `ErrSnapshotExpired`.
- **Cause:** The other members' adopted pins and the holder's last report had lapsed.
- **Fix:** That of [the restarted member](restarted-member-expires-live-pin.md).
- **Cost:** The same.
- **Tests:** `TestExpiryIsRetryableWhileAnEarlierParentMayHaveThePin`.

## Through another broker (N14)

- **Found by:** a model testing release 0.9.0.
- **Symptom:** 2 s after a renewal on the cut-off member, a broker of the majority returned the final `ErrSnapshotExpired`.
- **Cause:** Members extended a peer's pins only when it reported them.
- **Fix:** While a peer is silent, the others renew the pins of its last report, for up to 10 minutes. They are evicted before those of local readers.
- **Wrong guess:** Renewing only the pins that had readers there. The broker had moved to the cut-off member after the partition began.
- **Cost:** A dead member's pins hold memory for 10 minutes in place of 15 s, within the limit for pins. `TestPinOutlivesItsMemberAndEndsWithItsRenewals` now restarts its member.
- **Left:** A pin that is created during the partition, or outlasts those 10 minutes, [still expires on the others](../inherent-limits.md).
- **Tests:** `TestPinOfACutOffMemberLastsForABoundedTime`, and the scenario of this name.
