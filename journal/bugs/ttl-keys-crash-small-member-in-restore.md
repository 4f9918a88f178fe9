# A backup with many TTL keys crashed a member that was too small

- **Found by:** a model testing restores on small machines.
- **Symptom:** The member died of a lack of memory, and `restore` reported a network error instead of `the data does not fit`.
- **Cause:** The check of an import measured only the tree's nodes. Leases and their keys are on the Go heap.
- **Fix:** It also counts the live heap. A member that loads its own checkpoint with too little memory for the leases can still die without the documented message.
- **Test:** `TestImportMustFitInTheHeapToo`.
