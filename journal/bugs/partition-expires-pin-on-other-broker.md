# A long partition made another broker report a renewed pin as expired

- **Found by:** a model testing [the fix for paused members](paused-member-pin-expires-on-other-broker.md).
- **Symptom:** A pin was renewed on a cut-off member for 20 s. A broker of the majority returned the final `ErrSnapshotExpired`, and the same read succeeded after the partition.
- **Cause:** Members assumed that a silent peer's pins end after 15 s. That holds for a paused peer, and not for one that is cut off.
- **Failed attempt (8ec402c):** The doubt is bounded by versions, and no longer by time. An expiry is retryable if a silent peer has reported the version, or if it lies between the start of the history window
  at the peer's last ping and the head 15 s later. A peer counts as exited only if its address refuses connections, because a partition can close an open one too.
- **Why it was undone:** A hung or powered-off member looks the same, as does a stopped one behind a proxy. Until it returns or is removed, a real expiry of those versions is a retryable error.
  On a member that starts meanwhile, that covers all earlier versions. A second model showed the result: with one hung follower, a watch or a large `Get` that had been suspended for 20 s
  retried its expired version forever, because clients restart only at the final error. That is worse than an early expiry. The attempt had also replaced the assertion that guards it, which is back.
- **Rejected:** Keeping a silent peer's snapshots on the majority would hold a whole history window for the outage. Ending the pins of a member without a majority would break its reads.
- **Left to try:** a flag by which a caller that cannot restart asks for the retryable error. It was not built. It needs a wire revision on every hop, and protects only the client's own restarts:
  a program that retries retryable errors, and takes a new snapshot at `ErrSnapshotExpired`, would still stall beside one powered-off member.
- **Test:** the expected failure `partition-expires-pin-on-other-broker`.

This is now [a stated limit](../inherent-limits.md).
