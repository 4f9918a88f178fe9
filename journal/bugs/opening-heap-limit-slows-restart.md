# A full deduplication table made a restart under an rlimit five times slower

- **Found by:** a model that flooded members of 1 GiB with copies of 120 keys of 1 KiB.
- **Cause:** under an rlimit, a member that opens its store limits its heap to 3/16 of the budget, about 130 MiB. The replies of those copies fill the deduplication table's 128 MiB, so the collector ran all the time.
- **Fix:** while the store is opened, the limit follows the live heap, at 1.5 times its size, within the ordinary budget.
- **Result:** one member, on the same directory, alternately: 21.9, 20.7 and 20.4 s before, and 4.4, 4.4 and 4.0 s now. Its CPU time fell from 48 to 6 s.
- **Test:** `TestHeapLimitOfOpeningStoreExceedsLiveHeap`.
- **Cost:** that restart maps 65 MiB more, which an rlimit then denies to the tree.
