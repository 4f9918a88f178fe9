# Near a full quota, each commit forced a build

- **Found by:** a model testing the cost of commands. 55,000 commits took 30 to 50 s at the memory quota, against 2.8 s below it. Another user waited 3 to 5 s, and lost a lease.
- **Cause.** A commit that may exceed a quota needs the exact size of the store or of a prefix. The editor could only measure its tree, so it first applied its buffered writes.
- **Fix.** The editor keeps the size changes of its buffered writes and prefix deletions in a treap with subtree sums, which only measurements extend. A measurement costs a lookup for each new write, and builds nothing.
  The sizes are the same, so no decision changes at any level. Such a commit still waits for a running build, as any read does.
- **Rejected by reasoning.** A running total for each quota does not give the size of a deleted prefix. A stricter rule at level 8 would leave the replay of old entries slow.
- **Tests.** `TestFullQuotaForcesNoBuild` in apply, and `TestEditorMeasuresBufferedWritesWithoutBuilding` in tree, which compares with a map.

Three members on shared cores, and 55,000 commits from 4,000 callers. Each replaces a directory, and overwrites one of 20,000 keys of 1 KB. The new build also had [hashing in lanes](../batched-builds.md). The lost lease was not reproduced, before or after.

| Seconds, in alternating runs | Before | Now |
|---|---|---|
| Far below the prefix's quota | 4.4, 3.9, 5.3 | 2.4, 3.0, 4.0 |
| At it | 9.8, 6.7, 13.1 | 2.9, 3.6, 4.0 |
