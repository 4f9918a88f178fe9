# During a replacement, `force-recover` refuses although two of three voters run

- **Found by:** a model testing release 0.9.0. File positions are of that release.
- **Trigger:** ordinary faults. kv1 is dead, and `member replace kv1 kv4=ADDRESS` awaits a machine that is not installed yet. kv2 reboots, so writes stop.
- **Symptom:** exit 2, "2 of 4 voters answer". The store has three voters, and kv4 is only a learner. The replacement cannot be withdrawn without a leader. The operator must start kv4, or edit the file by hand.
- **Cause:** `prepareMember` (internal/cli/memberfile.go:45) lists the successor as a voter at once. `checkReports` (internal/client/adminclient/force.go:174) counts the file's roles.
- **Fix:** A silent voter of the file is not counted if every answering member with a log knows it as neither a voter nor a spare. Those disks may be old, so the silent machines must still be no majority of the file's voters, among which a recorded successor and its silent predecessor count once.
- **Test:** the scenario of this name, and `TestForceRecoverDiscountsSilentNonVoters`.
- **Cost:** if exactly half of the listed voters answer, all with disks from before a promotion and a later removal, and the file lacks that removal, the command accepts although the other half may serve.
