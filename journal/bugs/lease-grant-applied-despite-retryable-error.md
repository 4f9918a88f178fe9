# A grant that was applied returned a retryable error

- **Found by:** a model testing the C client.
- **Symptom:** after a slow commit, `grant_lease` raised `UnavailableError`, and the lease existed.
- **Cause:** the Go and C clients returned the error of the renewal that follows a slow grant.
- **Fix:** the call returns a lease that cannot have expired yet, and renews it in the background. Every other failure after the commit is an unknown outcome, because a caller would start work under a lease that may have expired.
- **Cost:** none.
- **Tests:** `TestAppliedGrantIsNotReportedAsRefused`, `test_applied_grant_is_not_retryable`.
