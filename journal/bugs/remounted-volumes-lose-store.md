# Members wrote into a bare mount point, and a restart lost the store

- **Found by:** a model testing disk faults with real processes.
- **Symptom:** Each member's volume was lazily unmounted for a while, one at a time. Nothing was logged. After a restart, every directory lacked a segment.
- **Cause:** Files are opened by path, so the next segment went to another directory, and the old log was sealed with a reference to it.
- **Fix:** Each operation that changes or syncs the directory first checks that the path still leads to the lock file, and so does a poll once a second. A difference is a disk failure, after which the member reopens the path.
  A descriptor with `openat` would close the window between the check and the operation. But the `vfs.FS` interface has only paths, and the sync that follows each change checks again.
- **Tests:** `TestStoreWritesNothingToReplacedDirectory`, and the scenario of this name.
