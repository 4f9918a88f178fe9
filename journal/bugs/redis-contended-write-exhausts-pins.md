# A contended `SET ... GET` got `OUTCOMEUNKNOWN` on a healthy store

- **Found by:** a model testing the Redis gateway as a restricted user.
- **Symptom:** after about 2,048 conflicts on four brokers, a write was applied but its old value was not returned. The user's listings were then refused.
- **Cause:** after a conflict, the gateway commits and reads the version before its own, which pinned that version. Its budget is for one broker, but a member limits a user over all brokers.
  A restricted user's read of an overwritten value above 2 KiB also took a pin, to verify the manifest.
- **Fix:** both reads take a *transient* pin (`Pin.IsTransient`, wire revision 5). It counts against no share, lasts 5 s, is not adopted, is evicted before all other pins, and does not prevent an adoption. Without it, the read continues from the history window.
- **Rejected:** always retrying the conditional commit starves the command beside unconditional writers. Pinning as the gateway's own user evicts the pins of others. `PinLocally` evicts adopted pins and those of watches.
- **Cost:** wire revision 5, and the method `Batch.ReadRecent`. `Hello` has no free flag, and needs none, because only requests changed. The fix applies once the member and the brokers on the path have the revision.
- **Tests:** `TestContendedWriteNeedsNoPinOfItsUser`, `TestReadOfOverwrittenValueTakesOnlyATransientPin`, `TestTransientPinsDisplaceNoOtherPin`, `TestPinFieldsAreOptional`.
