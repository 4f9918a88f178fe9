# A full deduplication table made a restart under an rlimit five times slower

- **Found by:** a model that flooded members of 1 GiB with copies of 120 keys of 1 KiB.
- **Cause:** under an rlimit, a member that opens its store limits its heap to 3/16 of the budget, about 130 MiB. The replies of those copies fill the deduplication table's 128 MiB, so the collector ran all the time.
- **First fix, undone:** the limit followed the live heap, at 1.5 times its size. One member's restart fell from 21.9, 20.7 and 20.4 s to 4.4, 4.4 and 4.0 s, but [stores that had opened no longer did](upgrade-cannot-open-store-under-rlimit.md).
- **Fix:** from level 8, the table takes [1/32 of the memory limit](large-commits-beside-full-results-crash-member.md), which fits. After 12 s of such copies, all members restarted in 1.1, 2.0 and 3.1 s under 1, 2 and 4 GiB (one run each).
- **Test:** `TestTablesShrinkWithTheMemoryFromLevelIntegrity`.
- **Still open:** at level 7, a member of 1 GiB keeps the slow restart.
