# A `job end` whose first connection stalled was ordered after a later `job start`

**Found by** a model testing the fix of delayed-job-end-retried-after-job-start.

**Symptom.** After a stall of 7 s, `job end` deleted the keys of an attempt that another caller had started meanwhile.

**Cause.** The command's time was that of its last preparing request.

**Fix.** Each preparing request carries the command's age, which the leader subtracts. The result is never earlier than the command's true start,
so no command is refused for one that had returned before it.

**Test.** `TestRepeatedPreparationKeepsTheOrderOfAJobEnd` (test/operations).

## Commands that run at the same time
The same model showed four more pairs in which a delayed command that is still running takes effect after another caller's later one: `job end` after `grant`,
`grant` after `job end`, `job start` after `job start`, and `delete-everything` after `job start`. These were **not changed**. docs/jobs.md said that no delayed
request ever does so, and it now says what holds.

- Neither command has returned when the other begins, so either order is linearizable.
- No protocol keeps the old sentence: a delay before the first packet cannot be told from a later start.
- Failing each overtaken command would narrow the window, but `revoke --all` and `quota set job/` would then always fail on a busy store, as in job-commands-starve-wider-command.

A command that has exited or was killed still never takes effect after a later one.

A second model showed that an election also restarts a command that no leader has answered: its age then reaches into a term whose clock the new leader lacks.
Comparing it with the time at which that member applied the other command would refuse a caller's next command after a lagging member's election, so that was not done.
