# `SET ... GET` gets `TRYAGAIN` after 1,024 conflicts

- **Found by:** a model that searched the other commands for the cause of [`SET ... XX`'s timeouts](redis-set-xx-starves.md).
- **Symptom:** beside 16 writers of its key, the command times out on a healthy store after about 1,400 successes. Nothing is applied. Transactions that read and write take the same path.
- **Cause:** past `user.pinBudget`, the gateway retries a commit that requires the version that it read.
- **Not fixed.** These changes were examined, and not built:
  - Removing the budget. Below a node without wire revision 5, [transient pins](redis-contended-write-exhausts-pins.md) are ordinary ones, and a leaf knows only its parent's revision.
    During an upgrade, one broker would then turn this refusal into `OUTCOMEUNKNOWN`. The budget also bounds how many versions a member rebuilds.
  - Waiting for the budget. It serves 8.5 commands a second, and a commit near the deadline leaves no time to read the reply.
- **Test:** the known issue `redis-set-get-starves`.
- **Fixed in 0.9.0:** see [conditional SET](../redis-conditional-set.md).
