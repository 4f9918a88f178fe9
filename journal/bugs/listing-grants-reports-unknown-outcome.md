# `rootcast grants` reports an unknown outcome

- **Found by:** CI, in `TestStoreBeforeBootstrapGetsNoRequestAfterRestarts`.
- **Trigger:** every member refuses the request, and the timeout ends while one of the repeated attempts waits for its reply.
- **Symptom:** exit status 3 and "outcome unknown" for a command that changes nothing, in place of status 75 and the members' reasons.
- **Cause:** the administrator's client took every lost reply for an unknown outcome.
- **Fix:** a lost reply to a read-only request is retryable, so the request also goes on to the next member.
- **Test:** `TestLostReplyLeavesOnlyTheOutcomeOfAChangeUnknown`.
