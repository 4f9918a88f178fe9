# A forced recovery counts the vote of a removed member

- **Found by:** the enumeration of [an earlier fix](force-recover-counts-replaced-voter.md), which had to exempt it. Release 0.9.0 has it too.
- **Symptom.** The cluster file lists a removed voter: it is being added again, or was removed without `--deny`. The answering machines have an old log or none, and the remaining voters are cut off. `force-recover` starts a second store beside them.
- **Cause.** The invariant takes each name that is both in the file and a voter of the old log as proof of one vote. That needs a removal to leave a trace in the file.
- **Fix.** `member remove` creates `NAME.removed` beside the credentials before its request, as do `member replace` for the old member and an addition for a denied name. Such a name proves no vote, and forms no pair.
  The record ends when a command has made the name a voter, and no replacement is unfinished. The enumeration required that last condition, and the rule on pairs.
- **Tests.** `TestForceRecoverRefusesBesideSilentMajority` now adds any former name again, and removes with and without `--deny`: 1,039,202 cases. `TestForceRecoverDiscountsRemovedVoters` runs the commands.
- **Cost.** A record that outlives its cause, as for a name that returns as a spare, makes the command need more running members. An empty one suffices.
- **Limit.** Like the cluster file, the directory must be the current one. If it is read-only, a removal warns and continues.

| Option | Outcome |
|---|---|
| Count no denied name | Misses a removal without `--deny`, and discounts every voter for good after `restore --stopped` with the same names |
| Compare the file's denial with the log's | The same, since a restored store lacks those denials |
| A key in the cluster file | Release 0.9.0 refuses the file |
