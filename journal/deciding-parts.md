# Deciding each part of a merged commit once

**Problem.** Release 0.9.0 spared a part both lookups of an ordinary commit. It compared the client's `RecentIndex` with indexes that are local to a process, so a reused ID made members diverge. It never searched the manifests, so a replayed fence applied again.

`BenchmarkMergedCommit` applies parts beside a million records and a million parts. The figures are ns for each part, in alternating runs on a machine with a load average of 30 to 45, so only large differences count.

| Option | Before | After | Verdict |
|---|---|---|---|
| Count a record only if it is newer than `RecentIndex` | | | Impossible: a record has no log index, only its segment has |
| Both lookups for every part, with overlapped walks of both chains | 405, 501, 454 | 871, 748, 784 | Too slow |
| The same, but search the records only if the group has one | 439, 497, 518 | 818, 714, 862 | The guess that the records cost most was wrong |
| Also end the walk of the manifests at the first segment after `RecentIndex`, and prefetch only the head | 560, 573, 434 | 771, 667, 475 | Chosen |
| A sequence number for each connection, checked by the broker | | | Not built. It needs no level, but covers one path of a replay, and no old client |

Both shortcuts are exact: one is rebuilt from the records at an import, and the other omits only manifests that the rule ignores anyway. The benchmark's parts have a fresh `RecentIndex`. In the start of a million ranks all parts are that recent, so a lookup reads about half a link more.

**Refusals.** Searching the manifests is not enough. A part that failed could succeed in a replay, after its caller had seen the error. So its refusal takes an ordinary record, as that of a commit does.

**Level 7.** Keeping the old shortcut there would keep its dependence on restarts. Only an entry with a reused ID has another outcome now, and it had no defined one.

**Other local inputs.** `TestArbitraryLogsIgnorePublicationsAndRestarts` found no other in 1,200 logs, each replayed three times with random publications and imports.
