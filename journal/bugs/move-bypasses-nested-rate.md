# A copy or move into an enclosing prefix ignores the rate of a nested grant

- **Found by:** a model testing release 0.9.0. File positions are of that release.
- **Trigger:** plain use. A user has `team/` without a rate, and `team/live/hot/` with `--rate 2`. It repeats `copy team/stage/ team/live/ --overwrite`, which writes `team/live/hot/key`.
- **Symptom:** 244 to 346, the speed of the command line.
- **Cause:** `VisitWrittenKeys` (internal/model/wire/reserve.go:111) passes only the operation's prefix, and `listLimitedGrants` (internal/server/ratelimit.go:37) looks only for grants that enclose it, not for those within it.
- **Fix:** an operation on a prefix or a range also counts against the user's grants within it, in the leader and in reservations. Each rank of a merged fence counts only against the grants under which it writes.
- **Test:** `TestCommitCountsAgainstEachGrantThatItMayWriteUnder`, `TestRankOfFenceCountsOnlyAgainstItsOwnGrants`, and the scenario of this name.
