# Batch.WaitForKey waited for another key

**Found by** a model testing the Go client.

**Symptom.** `batch.WaitForKey(ctx, batch.Keys()[1])` waited for `ess/12address/12` in place of `job/1/address/12`.

**Cause.** The method copied the key to the start of the block that the argument pointed into, and then sent the argument.

**Fix.** It sends the copy. `Keys` says that `WaitForKey` ends the validity of its results. No other method of `Batch` takes a key after a reset.

**Test.** `TestBatchWaitsForOneOfItsOwnKeys` (client). Its first version passed without the fix: a new batch puts each of its first keys in a block of its own, so the test now reuses the batch.
