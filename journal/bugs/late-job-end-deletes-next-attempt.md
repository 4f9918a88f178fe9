# A delayed `job end` deleted the next attempt's keys

- **Found by:** a model testing jobs through a delaying proxy.
- **Symptom:** an abandoned request arrived after its retry had returned. A late `job end` deleted confirmed keys, and a late `job start` revived a grant.
- **Cause:** nothing ordered a request against later ones.
- **Fix:** the leader refuses a request whose TLS handshake began before its term, or before that of an admitted request with an overlapping prefix. Membership changes are ordered likewise. The end of the handshake would not do, since in TLS 1.3 it can be delayed with the request. A request ID would not cover a command that is repeated by a new process, or an older client.
- **Cost:** a retry for concurrent requests on overlapping prefixes. No format changes. A request whose reply is lost can still be applied again by its own retry, before the command returns.
- **Tests:** `TestDelayedAdminRequestIsRefusedAfterAConflictingOne`, `TestAdminRequestOfAnEarlierTermIsRefused`, `TestJobEndDelayedWithItsHandshakeIsRefused`.
