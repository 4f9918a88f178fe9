# One user's large commits of TTL keys ended other users' leases

- **Found by:** a model testing isolation between users.
- **Symptom:** Beside 32 callers that each committed 50,000 puts with a TTL, every lease of 10 s ended.
- **Cause:** An idle leader staged 16 MiB of large commits without a pause. That was over 10 s of work, and renewals waited behind it.
- **Fix:** The leader completes no large commit while the unapplied ones have 0.5 s of work, by [the cost of commands](../command-cost.md). Commits too small to be staged count against their user's backlog.
- **Cost:** At most two commits of 100,000 plain puts overlap.
- **Test:** `TestIdleStagerBoundsTheCostOfUnappliedCommits`, `TestBacklogRefusesOnlyCostlyCommitsOfItsUser`.
