# A running Go scheduler could neither start nor end jobs after a CA rotation

**Found by** a model testing the operator's procedures.

**Symptom.** From the step `reissue` on, every call of a `scheduler.Client` failed with "certificate signed by unknown authority".

**Cause.** The client read its files once, and the runbook reloads only nodes.

**Fix.** `adminclient.Reloader` reads the cluster file and the credentials again after a call that no member executed, and repeats
the call if certificates were the cause. A call that succeeds reads nothing, so a scheduler that has dropped its privileges keeps working.

**Test.** `TestRunningSchedulerFollowsAuthorityRotation` (test/operations).
