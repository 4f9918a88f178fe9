# During a replacement, `force-recover` refuses although two of three voters run

- **Found by:** a model testing release 0.9.0. File positions are of that release.
- **Trigger:** ordinary faults. kv1 is dead, and `member replace kv1 kv4=ADDRESS` awaits a machine that is not installed yet. kv2 reboots, so writes stop.
- **Symptom:** exit 2, "2 of 4 voters answer". The store has three voters, and kv4 is only a learner. The replacement cannot be withdrawn without a leader. The operator must start kv4, or edit the file by hand.
- **Cause:** `prepareMember` (internal/cli/memberfile.go:45) lists the successor as a voter at once. `checkReports` (internal/client/adminclient/force.go:174) counts the file's roles.
- **Fix:** a silent voter and its silent successor count once, if [a majority of the voters](force-recover-trusts-refused-pair.md) record the replacement. The first fix discounted every silent learner, and [split a store](force-recover-counts-replaced-voter.md).
- **Test:** the scenario of this name, and `TestForceRecoverDiscountsSilentNonVoters`.
- **Cost:** a machine of an unfinished `member add`, or of a replacement below feature level 8, still counts as an absent voter.
