# An eviction of Redis connections discarded small transactions needlessly

- **Found by:** a model testing release 0.10.0. Release 0.9.0 does not have it.
- **Symptom:** two users each paused within a transaction of over 1 MiB, and another command waited for memory. All 20 idle transactions of the larger user, of 10 bytes each, then failed with `TRYAGAIN`.
- **Cause:** `evictStalledAccounts` sorts once by each user's total, and does not reduce that total as it evicts. So a user's smallest connections precede the next user's largest.
- **Fix:** none yet.
- **Test:** the scenario `redis-eviction-ends-small-transactions`.
