# A collection of the tree's nodes could wait forever

- **Found by:** a model running the tree's tests on a loaded machine. It was seen once.
- **Symptom:** `TestSweepRetainsOnlyUnreadNodes` hung in `tree.Reclaim`, with no cleanup running. A member calls that within an allocation when memory is short.
- **Cause:** `Reclaim` waited until the runtime had executed as many cleanups as it had queued. By the source of Go 1.26, a fall of GOMAXPROCS strands those that a removed P has queued. An earlier test lowers it, and so does a change of a process's CPU limit.
- **Fix:** After 2,000 polls without progress, the remaining cleanups count as stranded, and later calls do not wait for them. Their trees stay in memory until GOMAXPROCS rises.
- **Test:** `TestReclaimWaitsOnlyOnceForStrandedCleanups`, on simulated counters.
