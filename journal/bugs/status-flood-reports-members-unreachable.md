# Many `status` requests made healthy members appear unreachable

- **Found by:** a model testing isolation between users.
- **Symptom:** With 5,000 open requests of one user, a quarter of root's commands showed unreachable members.
- **Cause:** At 256 queries, the oldest ended with the answers that it had. `force-recover`, membership changes and the feature level use the same queries.
- **Fix:** A query ends only with all answers or at its timeout. Beyond 16 queries, requests wait and share the next one.
- **Cost:** Under such load, a request can take two timeouts if a member is silent.
- **Tests:** `TestConcurrentStatusRequestsReportEveryMember`.
