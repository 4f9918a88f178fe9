# A forced recovery misses the removal of a promoted spare

- **Found by:** a model as tester.
- **Symptom.** The spare kv4 takes the vote of the failed kv1. kv4 and kv3 are removed without `--deny`, so kv2 is the only voter.
  With kv1, and an empty kv3 and kv4, `force-recover` exits with 0 while kv2 serves behind a partition, and its confirmed writes are lost.
- **Cause.** `computeMinVoterCount` discounts a removed name only if the old log has it as a voter. kv4 is a spare there, and its removal ended the vote that the log gives kv1.
- **Fix.** Before it removes a voter or a spare, `member remove` also creates `NAME.removed` for each listed voter or spare that has no vote by the leader's roles. So every name that an old log counts is a voter after that removal.
  A command does the same before it deletes a record. One enumeration with four voters and three changes, which is too slow for every run, showed that need.
  Subtracting each removed name that the log lacks as a voter would miss a removal with `--deny`, which deletes the name from the file.
- **Cost.** A spare keeps that record if the leader promotes it later, until the [next addition or replacement](promoted-spares-refuse-force-recover.md). With two such voters, a forced recovery needs one more running member.
- **Test:** `TestForceRecoverRefusesBesideSilentMajority`, which had assumed that the file has every promotion before a voter is removed, and the scenario of this name.
