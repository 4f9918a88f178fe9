# A long partition made another broker report a renewed pin as expired

- **Found by:** a model testing [the fix for paused members](bug-paused-member-pin-expires-on-other-broker.md).
- **Symptom:** A pin was renewed on a cut-off member for 20 s. A broker of the majority returned the final `ErrSnapshotExpired`, and the same read succeeded after the partition.
- **Cause:** Members assumed that a silent peer's pins end after 15 s. That holds for a paused peer, and not for one that is cut off.
- **Fix:** The doubt is bounded by versions, and no longer by time. An expiry is retryable if a silent peer has reported the version, or if it lies between the start of the history window
  at the peer's last ping and the head 15 s later. A peer counts as exited only if its address refuses connections, because a partition can close an open one too.
- **Cost:** A hung or powered-off member looks the same, as does a stopped one behind a proxy. Until it returns or is removed, a real expiry of those versions is a retryable error.
  On a member that starts meanwhile, that covers all earlier versions.
- **Rejected:** Keeping a silent peer's snapshots on the majority would hold a whole history window for the outage. Ending the pins of a member without a majority would break its reads.
- **Not covered:** a firewall that answers with "connection refused", and a peer that keeps following the leader for over 15 s after it falls silent to the asked member, and is then cut off entirely.
- **Test:** `TestExpiryIsFinalOnlyIfACutOffPeerCannotHaveThePin`. It replaces the last check of `TestExpiryIsRetryableWhileAPausedPeerMayHaveThePin`, which required a final error for a version that the silent peer could have.
