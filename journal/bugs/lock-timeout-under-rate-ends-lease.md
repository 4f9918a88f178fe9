# Under a rate limit, a timed-out lock call ends the caller's lease

- **Found by:** a model testing release 0.9.0. File positions are of that release.
- **Trigger:** plain use, on a healthy store. 48 Python ranks with `grant --rate 10` wait for a held lock, and time out together.
- **Symptom:** `LeaseUnconfirmedError`. Those ranks' `alive/` keys expire, as would their other locks.
- **Cause:** clients/c/lock.c:91-92 gives the deletion 2 s, and abandons the lease on any failure, including a refusal by the rate. So about twice the rate in waiters suffices.
- **Fix:** no client ends a lease to remove a key. The deletion continues in the background. See [abandoned-contenders.md](../abandoned-contenders.md).
- **Cost:** a contender that has left delays its successor until the rate admits the deletion.
- **Test:** `test_failed_unlock_continues_and_keeps_lease`, and the scenario of this name.
