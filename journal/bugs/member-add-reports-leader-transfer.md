# `member add` reported a timeout of "transfer-leader"

- **Found by:** a model testing the runbook.
- **Symptom:** without a majority, the error named a request that the operator had not made.
- **Cause:** the command first asks for the leader, with an empty transfer request. The message printed the request's kind.
- **Fix:** that request's timeout says "no leader answered". The protocol is unchanged.
- **Test:** `TestMemberAddWithoutLeaderReportsNoTransfer`.
