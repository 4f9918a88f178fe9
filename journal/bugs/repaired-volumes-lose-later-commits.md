# After a repair of each file system, a power loss lost commits

- **Found by:** a model testing disk faults with real processes.
- **Symptom:** A member whose volume was unmounted after a disk failure recovered into the mount point, and kept writing there after the volume was mounted over it. Once all had, a power loss reverted the store.
- **Cause:** Only a member without an open store looked for a late mount.
- **Fix:** [The poll of the open directory](remounted-volumes-lose-store.md) moves the member back to its volume within a second. If the volumes return only at a reboot, [they lack their members' recoveries](recovery-ignores-epoch-that-proves-rollback.md).
  Refusing an empty directory after a disk failure was rejected: it is also how a replaced disk looks.
- **Tests:** The scenario `remounted-volumes-lose-store`, in which the path of an idle member changes.
