# `force-recover` runs beside a serving majority if the newest log ends in an exchange of voters

- **Found by:** a model as tester, with random interrupted changes of members.
- **Symptom:** two `member replace` commands time out, and the leader completes them, so the file lists five voters. The first old voter, and two empty members, are cut off from both successors.
  `member force-recover` exits with 0, both stores confirm writes, and those of the successors are lost.
- **Cause:** a voter that is replaced while it runs usually keeps a log that ends in its exchange, with four voters. `countListedVoters` means to skip the outgoing one by its `IsSpare`,
  but `Collector.finishStatus` clears that field for every voter. So two silent members count as no majority of four, where they are one of three.
- **Test:** the scenario `force-recover-counts-outgoing-voter`. It showed the bug in 12 of 13 runs. In the other, the old voter reported no log, probably because it had learned of its removal.
