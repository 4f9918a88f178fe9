# A command on a relay's node ends its user's watches below the relay (open)

- **Found by:** a model as tester.
- **Symptom.** Another user's later watches put a user beyond its share of a relay. After a `rootcast get` of that user on the relay's node, its next watch with a change ends with `ErrQuotaExceeded`.
- **Cause.** `memoryLedger.removeConnection` sets `share.isClosed` at the user's last local connection. `releaseReserved` then drops the reservations of the watches from child brokers too.
- **Test.** The scenario of this name, which is expected to fail.
