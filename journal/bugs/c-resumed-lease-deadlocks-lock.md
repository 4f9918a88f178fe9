# After an outage, a C or Python lock waiter that resumes its lease deadlocks the lock for everybody

- **Found by:** a model testing release 0.9.0. File positions are of that release.
- **Trigger:** ordinary fault. The majority is away for longer than the TTL (15 s, 10 s) while `lock` waits. It raises `LeaseUnconfirmedError`. The caller calls `resume_lease`, as docs/client.md advises, and `lock` again.
- **Symptom:** the first key stays under the renewed lease and becomes the holder. Nobody has its `Lock`, so every contender waits as long as the process lives. The error says only "was not renewed within its TTL".
- **Cause:** `leave_queue` (clients/c/lock.c:92) tries the deletion for 2 s, and then relies on the lease's expiry. An outage expires nothing, and `rootcast_resume_lease` does not know of the key. Go retries in the background (client/lock.go:57).
- **Fix:** a thread of the client deletes the key, however long that takes. It first repeats a commit whose outcome is unknown. See [abandoned-contenders.md](../abandoned-contenders.md).
- **Cost:** closing the client, or exiting, waits for that thread: up to 1 s, or 30 s with a resumed lease.
- **Test:** `test_timeout_during_commit_keeps_lease_and_leaves_no_key`, `test_waiter_with_shared_lease_leaves_no_key`, and the scenario of this name.
