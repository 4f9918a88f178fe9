# Another user's writes make a listing fail

- **Found by:** a model as tester.
- **Symptom.** A user has 1 MiB of keys and four snapshot handles. Another rewrites its own 256 MiB after each handle. The first user's next listing and handle fail with `ErrQuotaExceeded`. Release 0.9.0 serves both.
- **Cause.** `pinSet.checkShare` charges a pin's owner for all nodes that the pin retains, whoever replaced them, and refuses at half of `Limits.PinBytes`.
- **Fix.** The bytes of pins refuse nothing. A new pin retains none, and eviction from the largest user already protects the others.
- **Test.** `TestWritesOfAnotherUserRefuseNoPin`, and the scenario of this name.
- **Cost.** A user whose pins outgrow the limit learns it from `ErrSnapshotExpired`, as in release 0.9.0. Another user's writes can still take them there.
