# One user's commits shorten everybody's deduplication window (open)

- **Found by:** a model reading the fix for [large results](one-user-evicts-outcomes-of-others.md). It was reproduced in the state machine, and not on processes.
- **Symptom.** A commit's attempt gets no reply, and another user fills the table before the retry. The retry gets `ErrOutcomeUnknown`. Nothing is applied twice, and no call fails without a lost attempt.
- **Size,** by arithmetic. Members of up to 8 GiB remember 2,097,152 commits, which is 7 s at 300,000 a second. Records of 256 bytes cut that to under 2 s. Members of 32 GiB have four times as much.
- **Cause.** One table evicts in log order, and one horizon proves that an unrecorded commit is new.
- **Test.** `TestSmallCommitsOfOneUserEvictTheRecordsOfAnother` asserts today's outcome.

These designs were examined, and none was built. Each of the first three changes the rule on which at-most-once execution rests.

| Design | Problem |
|---|---|
| Move the other users' evicted records to the archive | It answers only attempts that were applied. One that was lost needs a horizon. The archive also holds only 260,000 records, at two B-tree insertions each |
| A horizon for each user | A user who commits steadily loses records as fast as anybody, so it needs a table of its own too |
| A second table and horizon for the largest user | An attempt without a user matches every user's record, so it needs the higher horizon. That halves root's window for lost attempts. Each commit would search two indexes |
| The state machine refuses the largest user | A recorded refusal takes a record too. Clients take `ErrOverloaded` in a commit's reply as recorded, so an unrecorded one could let an earlier attempt apply as well |
| The leader limits a heavy user to the table's size in 52 s | Safe, and needs no format. It would cut that user to 40,000 commits a second whenever another is active, also on an idle store |

`grant --rate` gives an operator the last design for one grant.
