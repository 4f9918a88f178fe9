# A revocation failed no call while a fallback endpoint was down

- **Found by:** a model testing the clients.
- **Symptom:** after `job end`, the user's watches, waits, barriers and `exec` ranks ran on, although their own broker was healthy.
- **Cause:** [an earlier fix](next-job-denied-by-stale-policy.md) made the error retryable, and relied on the refusal of the retry. Without any grant that refusal comes
  in the handshake, which a client took as final only once every endpoint had refused.
- **Fix:** the broker stops serving such a connection at once, learns the latest policy, and then gives its open requests the denial. That serves the clients of every release.
  It left the launcher retrying its next call, so the Go and C clients also take the denial of a broker that has welcomed them before as final.
- **Cost:** the socket stays open for one round trip to the leader, and for at most 3 s.
- **Tests:** `TestJobEndFailsOpenCallsWithoutFallbackEndpoint`, `TestRevocationIsFinalUnlessItsDialPrecedesTheCall`, `test_revocation_is_final_without_fallback`.
