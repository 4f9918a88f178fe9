# `member replace` reports success, but leaves the successor a learner and two voters

- **Found by:** a model testing release 0.9.0. File positions are of that release.
- **Trigger:** plain use of two procedures. kv1 is dead. `member replace kv1 kv4=ADDRESS` times out before kv4 is installed. The operator runs `member remove kv1 --deny`, starts kv4, and repeats the first command, as its error says.
- **Symptom:** exit 0, "kv4 has already replaced kv1". The voters are kv2 and kv3, which tolerate no failure. The command also writes `learner = true` for kv4, so a later `member add kv4` does not promote it either.
- **Cause:** `replaceMember` (internal/member/adminserver/spare.go:194) treats an absent old member as proof of completion, without checking the successor's role or whether it ever ran. `recordRoles` then stores that role.
- **Fix:** The membership [records the replacement](../replacements.md), and keeps that record when the old voter is removed. The leader promotes the successor once it has caught up. Below level 8, the command fails and names `member add`.
- **Test:** the scenario of this name, `TestSuccessorGetsRoleOfRemovedMember` and `TestSuccessorBecomesSpareIfSpareHasTakenTheVote`.
- **Cost:** format 5 of the member list, while a replacement is pending.
