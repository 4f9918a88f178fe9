# A joining member believed a trial restore that its addition had recorded

- **Found by:** a model testing `member add` beside a running trial restore, in 2 of 21 additions.
- **Symptom:** The member logged "the member's store was replaced" in the same millisecond as "the member joined a store". It recovered about 5 s later. Repeated pauses of the joining process reproduced it.
- **Cause:** The announcer decides whether to trust another store from the [record of the member's addition](leftover-trial-member-stops-live-store.md), which it finds by the member's store ID and Raft ID. An empty member has no store ID, so it trusted the trial. The decision took effect in a posted callback. If the write that joins the live store completed in between, the callback fenced that store.
  From reading only: a forced trial that lists the member with the same Raft ID would have made it join the trial's store.
- **Fix:** The callback drops the news if the member's identity has changed since the decision. The next announcement repeats it. The package posts no other callback.
- **Cost:** None measured. A true report can take effect one announcement later.
- **Test:** The last step of `TestTrialRestoreDoesNotStopMachinesAddedAfterIt`. On real processes with those pauses, 4 of 99 additions logged the error before the fix, and none of 108 after it.
