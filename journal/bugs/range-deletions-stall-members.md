# One user's range deletions stalled the members

- **Found by:** a model testing the fix of [nested prefix deletions](nested-prefix-deletions-stall-members.md). 100 callers of one restricted user made 577 of another's handoffs fail within 22 s, and ended its leases.
- **Causes.** Each commit ended with a failing add, so it could be repeated.
  1. A listing passes a prefix that its commit has deleted with a search from the root, which counted as one visit. 1,000 prefix deletions and 990 range deletions over them counted 50 ms and took 1.5 s. With keys of 1 KiB, one commit took 5 s.
  2. Finding the prefix that covers a key took time quadratic in its length. One range over 40,000 keys of about 1 KiB took 1.6 s.
  3. Those covering writes used none of the allowance for range operations. At 0.33 s a commit, the user kept a backlog of 1 s, at which the brokers' windows stayed least. The other user waited 8 s.
- **Fix.** From level 8, such a search counts as 60 visits, and a commit that uses the allowance is also charged for its covering writes and long keys. The prefix takes linear time. Beside the first load, the other user's slowest handoff now takes 64 ms.
- **Tests.** `TestSeeksCountAsVisits` and `TestCoveringWritesUseTheRangeAllowance` in statemachine, and `TestPrefixWithinRangeIsTheShortest` in txn.
