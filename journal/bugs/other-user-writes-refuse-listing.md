# Another user's writes make a listing fail (open)

- **Found by:** a model as tester.
- **Symptom.** A user has 1 MiB of keys and four snapshot handles. Another rewrites its own 256 MiB after each handle. The first user's next listing and handle fail with `ErrQuotaExceeded`. Release 0.9.0 serves both.
- **Cause.** `pinSet.checkShare` charges a pin's owner for all nodes that the pin retains, whoever replaced them, and refuses at half of `Limits.PinBytes`.
- **Test.** The scenario of this name, which is expected to fail.
