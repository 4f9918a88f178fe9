# One user's 64 slow or suspended processes block the other users' wide reads on a leaf

- **Found by:** a model testing release 0.9.0. File positions are of that release.
- **Trigger:** no fault. Each of 64 processes reads 3,000 values of 2 KiB, and takes 0.3 s to accept the reply. Processes that never accept it (`--stalled`) block others for about 12 s.
- **Symptom:** exit 75 after 5 s, `timed out waiting for its turn in the broker's read queue`. Reads of 65 keys failed too, 4 of 9.
- **Cause:** each unwritten reply stops all wide reads for up to 500 ms before it counts against its user (internal/server/widereads.go:180). Turns are by connection (widereads.go:207), so the victim waits for 64 such stops.
- **Fix:** turns are by share. A restricted user's unwritten replies count against others for at most half of the limit, and beyond that half delay only its own wide reads. See [shares.md](../shares.md).
- **Test:** `TestSlowReaderDelaysOnlyItsOwnWideReads`, and the scenario of this name.
- **Cost:** the connections of one restricted user are served in order of arrival, and no longer in turn.
