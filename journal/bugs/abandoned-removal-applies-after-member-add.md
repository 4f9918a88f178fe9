# `member add` succeeded while a removal of that member was uncommitted

- **Found by:** a model testing membership changes.
- **Symptom:** A removal had timed out. `member add` reported that nothing had to change, and the removal was committed afterwards. The reverse happened too. `member remove KV3` also exited with 0 while `kv3` stayed a member.
- **Cause:** A request counted as complete if the applied membership satisfied it.
- **Fix:** A request waits for a pending change of the same member, and is then evaluated again. A name that differs from a member's only in case is refused.
- **Cost:** None.
- **Tests:** `TestRequestIsIncompleteWhileOppositeChangeIsPending` and `TestRemovalOfNameInOtherCaseIsRefused`.
