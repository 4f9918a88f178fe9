# A waiter of `rootcast lock` exited in an outage

- **Found by:** a model testing locks.
- **Symptom:** After 19 s without a majority, a waiter without `--timeout` exited with status 2, although its program had not started.
- **Cause:** `Session.Lock` ends with its lease, and the command treated an unconfirmed lease as final.
- **Fix:** Before the program starts, the command revokes an unconfirmed lease, grants another, and enqueues again. A revoked lease still ends the wait.
- **Cost:** The waiter loses its position in the queue.
- **Tests:** The scenario `lock-waiter-exits-in-outage`.
