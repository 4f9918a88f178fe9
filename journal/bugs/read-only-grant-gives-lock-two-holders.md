# A lock had two holders after its grant became read-only

- **Found by:** a model testing release 0.10.0, from a lead.
- **Symptom:** the program of `rootcast lock` still ran 1.5 s after the next holder had started. Its lease had a key under another grant, and its broker was paused for 2.5 s.
- **Cause:** a renewal split the lock's key off the lease and succeeded, so the key expired under a live lease. The command noticed a revocation only because its read of the key failed. A holder in Go, C or Python noticed neither.
- **Fix:** from feature level 8, the store refuses the renewal of a lease that has a lock's key without its grant. So every holder learns of the loss within the lease's TTL.
  Listing the grants at each renewal would fix only the command, need a Latest read, and miss a grant that returns after the split. A second lease for the lock would double the command's commits.
- **Cost and limits:** the lease's other keys end with it, also if the lock's key is a waiter's, unless the key is deleted or the grant returns in time.
- **Second fix:** the store first recognized a lock's key by its value, which clients of release 0.9.0 leave empty. But a lock's queue takes any sequential key, so the rule now tests the name, and covers elections that are built on sequential puts too.
  A lease therefore also ends if the key without a grant is a sequential one that serves no lock.
- **Open:** [below level 8](read-only-grant-overlaps-holders-below-level-8.md).
- **Test:** `TestLeaseIsNotRenewedWithoutItsLock`, and the scenario of this name.
