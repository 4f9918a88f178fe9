# A user with a quota of 16 MiB expires another user's renewed snapshot handle

- **Found by:** a model testing release 0.9.0. File positions are of that release.
- **Trigger:** no fault. A job overwrites one value of 15 MiB 300 times, and keeps a `Snapshot` handle after each write. That is far below its 2,048 pins. Another user holds one handle.
- **Symptom:** `snapshot expired`, while the member peaked at 1.9 of its 8 GiB.
- **Cause:** `checkShare` (internal/state/history/pins.go:238) limits only the number of a user's pins. Their bytes have one limit, 1 GiB plus two copies of the store (limits.go:79), which no page states. Past it, `evictPins` (pins.go:331) drops the least recently renewed pin, whoever owns it and however little it retains: here a few kilobytes.
- **Fix:** past the limit, the member evicts from the user whose pins retain most. See [shares.md](../shares.md).
- **Test:** `TestNewPinsPastPinBytesEvictOnlyTheirUsers`, `TestPinsThatGrowAfterTheirAdmissionEvictOnlyTheirUsers`, and the scenario of this name.
- **Cost:** none. A first fix also refused new pins, which caused [other-user-writes-refuse-listing](other-user-writes-refuse-listing.md).
