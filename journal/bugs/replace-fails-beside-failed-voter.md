# `member replace` gives the old member its vote back, and fails, if another voter is down

- **Found by:** a model testing release 0.9.0. File positions are of that release.
- **Trigger:** an ordinary fault. kv3 has been down for `--spare-delay`. `member replace kv1 kv4` runs without an interruption. The cluster has no spare. The known issue needs an interruption and a later failure.
- **Symptom:** exit 2, `members "kv1" and "kv4" are both voters`, and so for each repeat. kv1 is an undenied voter, and kv3 a spare. The advised `member remove kv1 --deny` leaves two voters.
- **Cause:** `demoteVoter` (internal/member/adminserver/spare.go:179) makes the retired voter a spare, and only the command's next poll, up to 200 ms later, removes it. `TickSpares` first promotes it in place of kv3. Nothing records that kv1 is being retired.
- **Fix:** The leader [knows the replacement](../replacements.md), and removes the old voter in place of demoting it.
- **Test:** the scenario of this name, `TestReplacedVoterNeverSucceedsFailedVoter` and `TestLaterLeaderCompletesInterruptedReplacement`.
- **Cost:** none. Below level 8, an election between the two changes can still leave the old voter as a spare.
