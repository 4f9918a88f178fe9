# A refused data directory invalidated the witness

**Found by** a model testing swapped disks.

**How it showed.** Two members refused each other's disks. With their own disks back, both counted as damaged, and writes never resumed.

**Cause.** `storage.Open` compared and overwrote the witness before its caller checked the owner's name.

**Fix.** `Open` checks the name in the manifest before any other step. Another member's directory with a corrupt log is now refused too, and no longer wiped.

**Cost.** None.

**Test.** `TestRefusedDirectoryLeavesWitnessIntact`.
