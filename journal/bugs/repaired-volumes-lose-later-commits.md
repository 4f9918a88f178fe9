# After a repair of each file system, a power loss lost commits

- **Found by:** a model testing disk faults with real processes.
- **Symptom:** A member whose volume was unmounted after a disk failure recovered into the mount point, and kept writing there after the volume was mounted over it. Once all had, a power loss reverted the store.
- **Cause:** Only a member without an open store looked for a late mount.
- **Fix:** A member does not reopen its directory while nothing is mounted where it last had a mount point. A replaced disk is mounted there, so it still needs no restart.
  After a start without the volume, [the poll of the open directory](remounted-volumes-lose-store.md) moves the member to it within a second of the mount. If the volumes return only at a reboot, [they lack their members' recoveries](recovery-ignores-epoch-that-proves-rollback.md).
  The poll alone was not enough: each repair made a bad disk, and two in quick succession needed a forced recovery.
- **Tests:** The scenario of this name.
