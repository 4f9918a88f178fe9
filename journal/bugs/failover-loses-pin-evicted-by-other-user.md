# A failover loses a pin that another user's pins have evicted (open)

- **Found by:** a model as tester.
- **Symptom.** A user keeps a snapshot handle after each of 100 writes of 15 MiB. Another user has one handle, through the same member. When that member dies, this handle gets `ErrSnapshotExpired`. It survives without that fault.
- **Cause.** The other members have only adopted pins, which name no user. Past `Limits.PinBytes`, `selectVictim` evicts them in the order of their expiry.
  The scenario passed while `checkShare` refused a user's new pins at half of that limit.
- **Test.** The scenario of this name, which is expected to fail. Each member writes 1.5 GB, so it runs only by name.
