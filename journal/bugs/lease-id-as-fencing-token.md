# The manual recommended the lease ID as a fencing token

- **Symptom.** Grant lease A, then B. Elect B, revoke it, and elect A. The new leader has the lower ID, so an external system rejects it and accepts the deposed one.
- **Cause.** A lease ID orders grants, not elections. A standby holds its lease while it waits.
- **Fix.** The token is the version of the commit that created the leader's key, which the `IfVersion` guard already used. No code used the lease ID:
  the scheduler example, `lease run` and the C and Python clients were checked.
- **Test.** `TestLeaderKeyVersionIsFencingToken` in test/e2e.
