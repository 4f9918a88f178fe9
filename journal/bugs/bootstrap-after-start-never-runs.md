# A member neither locked nor reopened an empty directory

**Found by** a model testing the order of setup steps.

**How it showed.** After a bootstrap or a mount under running members, writes were refused until a restart.

**Cause.** The lock ended with the open store, and only a disk failure caused a reopen. A recovery could then wipe files that the member had never read.

**Fix.** The lock lasts as long as the process, also after a disk failure. A member without a store compares the names and sizes of the files periodically and before a wipe, and reopens the directory if they changed.

**Cost.** `member bootstrap` refuses an existing directory of a running member. A failed disk can be unmounted only after the member stops.

**Test.** `TestDirectoryStaysLockedWithoutStore`, `TestLateMountIsOpenedAndNotWiped`.
