# A command on a relay's node ends its user's watches below the relay

- **Found by:** a model as tester.
- **Symptom.** Another user's later watches put a user beyond its share of a relay. After a `rootcast get` of that user on the relay's node, its next watch with a change ends with `ErrQuotaExceeded`.
- **Cause.** `memoryLedger.removeConnection` sets `share.isClosed` at the user's last local connection. `releaseReserved` then drops the reservations of the watches from child brokers too.
- **Fix.** The state of a paused watch depends only on its own request, and `isClosed` is deleted. See [shares.md](../shares.md#paused-watches).
- **Test.** `TestEndOfALocalConnectionEndsNoWatchOfAChild`, and the scenario of this name.
- **Cost.** The reservations of a client that has exited last for up to 5 s.
