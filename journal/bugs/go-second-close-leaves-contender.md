# A Go program that closed both its clients left a contender

- **Found by:** a model testing release 0.10.0.
- **Symptom:** a `Lock` timed out in a broker's restart, under a lease that another client had resumed. The program closed both clients and exited, and the key stayed under the lease of `lease run`.
- **Cause:** the first `Close` returns before `transferRemoval` has run, so the lease's client has no contender to wait for.
- **Fix:** `Lock` and `Unlock` count the key in both clients from their start. Closing the lease's client therefore also ends the wait, and waits for the deletion.
- **Cost:** two more uses of a mutex, and a callback on a context, only under another client's lease.
- **Test:** `TestClientOfLeaseRemovesContenderOfClosedClient`, `TestCloseOfLeaseClientRemovesWaitingContender`, and the scenario `go-second-close-leaves-contender`.
