# A disk with an outdated store ID did not rejoin

- **Found by:** a model that examined seed 855 of `TestMembershipChanges` at a7210e0, where [another failure](token-before-first-election.md) had hidden it.
- **Symptom:** A disk was rolled back to a copy from before the first election, whose store ID had since been replaced. Two of the five first voters had been removed. The member logged `peer belongs to another store`, and stayed in recovery. It neither voted nor served.
- **Cause:** `reviseBootstrap` joins another store only if a majority of the member's own voters hold it. A disk that is not provisional takes no membership from another store, so the member waits for the removed voters.
- **Rejected on review, not implemented:** Joining on the answers of a minority with the same bootstrap hash. They may be old disks of an earlier store from the same cluster file.
  Accepting that store's membership as a hint. The member may still vote under its own ID, and `computeStoreID` needs the first voters.
- **Fix:** Such a disk holds no vote and no entry. If most voters of another store announce a later membership that lists the member, it empties the disk, as the operator had to. The rules for an empty member then choose the store, so neither objection applies.
- **Cost:** The member counts as damaged until it has recovered, as it does when `reviseBootstrap` joins a store.
- **Test:** `TestDiskWithOutdatedStoreIDRejoinsAfterRemovals`.
- **The simulation** again rolls disks back to a copy from before the first election. It still counts a disk with an outdated ID [as an empty one](token-before-first-election.md): its member has never been in the store, and cannot verify the ID of a minority.
