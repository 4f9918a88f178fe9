# An append to an inline value counted as a put of no bytes

- **Found by:** a model as tester. After appends to values of 2 KiB, restarts on shared cores took up to 15 s, and a lease of 5 s ended. With four cores for the cluster, a second model saw 2.1 s, and no lease end.
- **Cause:** only the chunks of larger values counted as rewritten, but the editor copies an inline value too. Such appends took 2.2 to 2.5 times their estimate, and retained 15 times theirs.
  So checkpoints started late, and a commit of 13 was free of the backlog's limits.
- **Fix:** the value's bytes count as copied. They do not count against the limit on one commit's rewrites, so no commit becomes too large.
- **Tests:** `TestAppendsToInlineValuesCountTheirBytes`, `TestAmplificationOfUnbuiltWrites`.
- **Cost:** a replay under 1 GiB builds more often: the same log took 1.6 s in place of 1.45 s. From level 8 on, a flood of such commits gets `ErrOverloaded`, and retries.
