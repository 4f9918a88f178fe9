# A fence with a reused ID made the members diverge

- **Found by:** a model testing the wire protocol as a user with one grant. It sent a commit with a part's ID, restarted both followers, and sent a fence with that ID. The leader stopped as diverged, and an acknowledged write was lost.
- **Cause.** The state machine skipped the lookup of a part if the client's `RecentIndex` was at least the index of the process's last import.
- **Fix.** The lookup is skipped only if the table has no record of any part of that group, which every member derives from the records. See [deciding-parts.md](../deciding-parts.md).
- **Cost and limits.** The rule also holds at feature level 7, where the outcome of such an entry depended on each member's last restart. Other entries replay unchanged.
- **Test.** `TestReusedPartIDIsSkippedWhateverTheLastRestart` and `TestArbitraryLogsIgnorePublicationsAndRestarts` in statemachine. Before the fix, the second failed for 19 of 200 logs.
