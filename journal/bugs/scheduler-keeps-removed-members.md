# A Go scheduler kept calling removed members

- **Found by:** a model testing the replacement of members.
- **Symptom:** With a current cluster file, a call failed after its whole timeout.
- **Cause:** The files were read again only after the retry loop had used up the context.
- **Fix:** That loop now checks the files after each failed attempt, and continues with their new contents. The command keeps its ID and its time, also across a CA rotation.
- **Cost:** Two `stat` calls for each failed attempt.
- **Rejected:** Parsing the files after every round, which thousands of concurrent calls would do five times a second.
- **Tests:** `TestRunningSchedulerFollowsReplacementOfAllMembers`.
- **Same cause:** `cert rotate-ca drop` gave calls in flight an unknown outcome, because their retry used the old certificate.
  `TestSchedulerCallsInFlightSucceedDuringAuthorityRotation` failed 5 of 5 runs on 0.6.0, and passed 60 of 60 with this fix.
