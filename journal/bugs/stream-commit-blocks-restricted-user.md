# A large commit blocked its user's other requests

- **Found by:** a model testing the Go client.
- **Symptom:** During a restricted user's `StreamCommit` of 24 MiB, that user's puts and lease renewals were refused.
- **Cause:** The commit's body alone exceeded the share of all of the user's connections.
- **Fix:** The bodies of large commits count only against further large commits.
- **Cost:** None.
- **Tests:** `TestLargeCommitDoesNotBlockTheOtherRequestsOfItsUser`.
