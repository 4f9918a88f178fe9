# A garbled page lost acknowledged frames

**Found by** a model testing power losses.

**How it showed.** With the page of the interrupted write garbled on all members, ten acknowledged commits were lost and their tokens reused.

**Cause.** A frame started in its predecessor's page, and replay took the damage for a torn write. Each start also rewrote the last frame.

**Fix.** From feature level 4, frames are padded to a 4 KiB boundary, under manifest version 2. A start rewrites the last frame only if it is ahead of the witness, and otherwise only syncs it.

**Cost.** Each sync takes up to 4 KiB more log, and a member up to 512 MiB more disk. Counting all padding toward the size of the log made a short lag need a checkpoint transfer, so the first 256 MiB are not counted. With single small commits and little data, a checkpoint is due after about 80,000 syncs instead of 580,000. These figures are computed, not measured.

**Test.** `TestGarbledPageLosesNoAcknowledgedFrame`, `TestManifestVersionFollowsFeatureLevel`.
