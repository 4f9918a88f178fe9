# A dead member's pins evict those of live exact reads for ten minutes

- **Found by:** a model as tester. Release 0.9.0 passes.
- **Trigger.** A member dies while its readers have 4,096 snapshot handles, which is the limit of a member with up to 32 GiB. They move to another member, and close every handle.
- **Symptom.** 20 s later, a `ReadAt` that is repeated each second gets `ErrSnapshotExpired` as soon as its version leaves the history window.
- **Cause.** `Sharer.renewSilentPins` renewed the last report's requested pins as ordinary ones. `pinSet.evictPins` evicted transient pins first, which include those of live exact reads.
- **Fix:** those renewals have their own expiry. A pin that has no other is *orphaned*. It is evicted before any other, by count and by bytes, and does not keep a live member's pins from being adopted.
- **Cost:** at a limit of the pins, a handle behind a cut-off member yields to any reader of the others, even a finished exact read. In 0.9.0 it expired after 15 s in any case.
- **Tests:** the scenario of this name, and `TestOrphanedPinsAreEvictedFirst`.
