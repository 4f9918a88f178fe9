# A slow reader blocked other users' wide reads

- **Found by:** a model testing isolation between users.
- **Symptom:** While one user read replies of 10 MB at 0.5 MB/s, other users' reads of more than 64 keys timed out.
- **Cause:** Unwritten replies had one budget for all users.
- **Fix:** After 500 ms, a restricted user's unwritten reply counts only against that user, whose wide reads then wait in a queue of their own.
- **Cost:** Several slow users can together reach the limit of the output, at which the slowest connection is closed.
- **Tests:** `TestSlowReaderDelaysOnlyItsOwnWideReads`.
