# Concurrent large commits moved between healthy brokers forever

- **Found by:** a model testing slow links.
- **Symptom:** two commits of 30 MiB never completed if the client had two endpoints.
- **Cause:** the broker postponed reading the second commit, so the keepalive behind it got no reply. Closing the connection withdrew the first.
- **Fix:** while a large call is pending, a handshake on another connection also counts as a reply to the keepalive.
- **Cost:** a short connection every 0.8 s while a large call waits in silence.
- **Tests:** `TestPostponedLargeCommitDoesNotFailOver`.
