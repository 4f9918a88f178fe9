# A symbolic link hid a witness inside the data directory

**Found by** a model testing disk rollbacks.

**How it showed.** With `--data-dir` as a link, a witness inside it was accepted. A restored copy brought its own witness, and commits were lost.

**Cause.** The check compared the text of the paths. Nothing checked that the witness was memory-backed.

**Fix.** The ancestors of the resolved path are compared with the data directory by inode. The file system must be tmpfs or ramfs. A refusal removes the directories that it created.

**Cost.** A member with its witness on a disk, which the manual forbade, no longer starts.

**Test.** `TestWitnessInsideDataDirectoryIsRefusedThroughLinks`, `TestWitnessMustBeMemoryBacked`.
