# A Go `Lock` that times out leaves its key if the program then closes its client, and the lock is blocked

- **Found by:** a model testing release 0.9.0. File positions are of that release.
- **Trigger:** plain use, no fault. A step of a job under `rootcast lease run` resumes `ROOTCAST_LEASE`. Its `Lock` times out, and it returns from `main` with `defer connection.Close()`.
- **Symptom:** the key stays, and becomes the holder. `lease run` still renews its lease, so every contender waits until the whole job ends. With a lease of the process's own, that would last one TTL.
- **Cause:** `Lock` returns first and deletes the key in a goroutine (client/lock.go:57, :51). `Client.Close` (client/client.go:78) cancels that deletion, and does not wait for it. The fallback, ending the local renewals, does nothing for a shared lease.
- **Fix:** `Lock` waits 200 ms for the deletion, and `Close` ends each wait for a lock and waits for the deletions. See [abandoned-contenders.md](../abandoned-contenders.md).
- **Cost:** in an outage a failed `Lock` returns 200 ms late, and `Close` takes up to 1 s, or 30 s with a resumed lease.
- **Test:** `TestCloseWaitsForRemovalOfContender`, `TestCloseRemovesWaitingContender`, and the scenario of this name.
