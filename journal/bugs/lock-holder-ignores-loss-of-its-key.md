# `lock` kept its program running after the lock had passed on

- **Found by:** a model testing release 0.9.0.
- **Symptom:** after a revocation of the lock's grant, or a deletion of its key, two holders ran at once.
- **Cause:** the command checked only its lease, which can outlive the key.
- **Fix:** it watches the key, and reads it at the version of each renewal before it extends its deadline. A change of grants takes a version, so that read sees it. It was a Latest read at first, which [cost holders their locks](delayed-follower-refuses-latest-reads.md) while renewals succeeded. A lost grant ends the program before the key expires. A deleted key kills it at once.
- **Cost and limits:** One watch, and one read for each renewal. A deletion passes the lock on without the holder's consent, so the programs can overlap for as long as the watch takes.
- **Test:** `TestLockCommandKillsProgramWithoutItsKey` in test/e2e, and the scenario of this name.
