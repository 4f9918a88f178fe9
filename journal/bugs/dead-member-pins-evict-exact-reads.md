# A dead member's pins evict those of live exact reads for ten minutes

- **Found by:** a model as tester. Release 0.9.0 passes.
- **Trigger.** A member dies while its readers have 4,096 snapshot handles, which is the limit of a member with up to 32 GiB. They move to another member, and close every handle.
- **Symptom.** 20 s later, a `ReadAt` that is repeated each second gets `ErrSnapshotExpired` as soon as its version leaves the history window.
- **Cause.** `Sharer.renewSilentPins` renews the last report's requested pins as ordinary ones. `pinSet.evictPins` evicts transient pins first, which include those of live exact reads.
- **Test:** the scenario of this name.
