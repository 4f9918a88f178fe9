# The first append at a new feature level waits for the removal of a checkpoint

- **Found by:** a model reviewing the design. Reproduced in a unit test, and not timed.
- **Symptom.** If the level rises while a member deletes its previous checkpoint, its log stalls until that ends.
- **Cause.** The append rewrites the manifest, whose mutex `CommitCheckpoint` held while it shrank the old files in synced steps.
- **Fix.** The removal has its own mutex.
- **Test.** `TestRiseOfFormatAwaitsNoRemovalOfCheckpoint`.
- **Cost.** None.
