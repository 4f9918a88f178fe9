# Denying a voter beside a hung disk stopped all writes

- **Found by:** a model testing the operator's tools.
- **Symptom:** In an idle store, one follower's disk hung, and `cert deny` of the other was committed. No majority could write afterwards.
- **Cause:** Without writes, a member whose disk hangs counts as caught up. A removal proposes an empty entry to find out, and a denial did not.
- **Fix:** A denial that excludes a running voter needs a majority of the others to acknowledge that entry. A transfer of leadership still has no probe: it can be repeated, and a failed one changes nothing.
- **Tests:** `TestDenialNeedsMajorityThatCanWrite`.
