# `force-recover` runs beside a serving majority if the newest log ends in an exchange of voters

- **Found by:** a model as tester, with random interrupted changes of members.
- **Symptom:** two `member replace` commands time out, and the leader completes them, so the file lists five voters. The first old voter, and two empty members, are cut off from both successors.
  `member force-recover` exits with 0, both stores confirm writes, and those of the successors are lost.
- **Cause:** a voter that is replaced while it runs usually keeps a log that ends in its exchange, with four voters. The check meant to skip the outgoing one by its `IsSpare`,
  but `Collector.finishStatus` clears that field for every voter. So two silent members count as no majority of four, where they are one of three.
- **Fix:** the status has a field `outgoing`, and the [bound on the voters](../replacements.md#forced-recoveries) skips that voter. A member of release 0.9.0 lacks the field, so its log counts one voter fewer.
- **Cost:** beside such a member, a log with two or four of the file's voters needs one more running member.
- **Test:** `TestForceRecoverRefusesBesideSilentMajority`, which had built the reports itself, and now uses the members' function. Also the scenario `force-recover-counts-outgoing-voter`. It showed the bug in 12 of 13 runs. In the other, the old voter reported no log, probably because it had learned of its removal.
