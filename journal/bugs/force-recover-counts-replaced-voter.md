# A forced recovery takes the word of a replaced voter

- **Found by:** a model as tester.
- **Symptom.** kv1 is down, `member replace kv1 kv4` times out, and the leader completes it, so the cluster file lists four voters. Later kv1 returns, kv2 loses its disk, and both are cut off from kv3 and kv4, which serve.
  `member force-recover` continues the log of kv1. Both stores confirm commits, and all since kv1 went down are lost. The command of release 0.9.0 refuses.
- **Cause.** `checkReports` counts kv1 as an answering voter, and takes its log as the only evidence that kv4 has no vote. Its test that the silent members are no majority counts both kv1 and kv4, so two of four pass, although they are two of the store's three.
- **Test:** the scenario of this name.

## Fix

**Invariant:** the silent members are no majority of any membership that can have followed the most recent log among the answers, whatever its age.

The store has at least as many votes as that log has voters among the file's members, and any silent voter or spare of the file may hold one.
So at most half of that number may be silent. A silent voter and its recorded, silent successor hold one vote, or two during their exchange, which only one pair is in at a time.

`TestForceRecoverRefusesBesideSilentMajority` enumerates stores of one to three voters with three changes, and of four or five with two, with every age of the log and every smallest silent majority.
It fails with the first fix, with the rule of release 0.9.0, which counted pending machines as voters, and if a pair may have a denied name.

| Option | Outcome |
|---|---|
| Discount a silent learner if the members with a log are a majority | A sole voter's old disk is such a majority, and its successor may serve |
| Discount a silent learner that has no predecessor in any log | A later `member replace` can give it the vote of an answering member |
| Undo the first fix | Refuses the recorded replacement too, and still accepts beside two replacements that the leader has completed |

**Assumptions,** because the file is the only evidence that cannot be old. The command has the [records of removals](force-recover-counts-removed-voter.md).

**Cost:** the command refuses beside a machine of an unfinished `member add` and another silent voter of three, as release 0.9.0 does. It also refuses if the most recent log predates so many of the file's voters that the silent ones could be a majority, which that release accepted.
An empty member at a silent address ends either refusal.
