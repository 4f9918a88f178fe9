# A failover loses a pin that another user's pins have evicted

- **Found by:** a model as tester.
- **Symptom.** A user keeps a snapshot handle after each of 100 writes of 15 MiB. Another user has one handle, through the same member. When that member dies, this handle gets `ErrSnapshotExpired`. It survives without that fault.
- **Cause.** The other members have only adopted pins, which named no user. Past `Limits.PinBytes`, `selectVictim` evicted them in the order of their expiry.
- **Fix.** From level 8, a report names each pin's user, and a member evicts the adopted pins of the user whose adopted pins retain most. A renewal that a peer forwards no longer changes a pin's user.
- **Limits.** Adopted pins still never displace those of a member's own readers, since that would end handles without any fault. So a member whose own readers fill its limit may keep none.
  Their number has no shares: an adopted pin outlasts its release by up to 15 s, so counting it would refuse a user's short listings.
- **Cost.** 1 to 5 bytes for each reported pin.
- **Tests.** `TestAdoptedPinsPastPinBytesEvictOnlyTheirUsers`, `TestAdoptedPinHasItsReader`, and the scenario of this name. Each member writes 1.5 GB in it, so it runs only by name.
