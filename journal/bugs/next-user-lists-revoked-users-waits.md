# A prefix's next user lists the keys that the previous user awaited

- **Found by:** a model reading the fix of [the opposite case](revoked-user-lists-next-jobs-awaited-keys.md). It was reproduced with real brokers on the simulated network, and not on processes.
- **Symptom.** After a revocation, `job inspect` shows another user the revoked user's awaited keys, while the broker of those waits lags.
- **Cause.** A broker ends a user's waits when it learns of the revocation, and the query can arrive before that announcement.
- **Fix.** If a restricted user asks, a broker that has another restricted user's wait under the prefix first confirms the latest policy. If it cannot, it reports a gap. Listings merge only for one user, so that the query names the asker.
- **Cost.** One ReadIndex on each such broker, so only where users share a prefix. Brokers of release 0.9.0 still report at once, and so do all others if the asker's request passes one.
- **Test.** `TestNextUserCannotListTheRevokedUsersWaitsOnALaggingBroker`.
