# `status` exited with 0 while no leader could be elected

- **Found by:** a model testing [the fix for hung followers](hung-majority-looks-healthy.md), with the disks of the leader and one follower frozen.
- **Cause:** three followers counted as a majority, and only a leader reports stalled commits.
- **Fix:** `status` waits up to 5 s for an election, and then exits with 75.
- **Test:** `TestMissingLeaderIsRetryableError` in internal/cli.
