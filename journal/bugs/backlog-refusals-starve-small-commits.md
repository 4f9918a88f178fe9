# Beside a user's bulk appends, its commits of 20 puts failed as overloaded

- **Found by:** a model testing the first version of [the cost of commands](../command-cost.md). No release had this bug.
- **Symptom:** Beside 60 callers that each appended to 2,000 values, 29 to 51% of the same user's commits of 20 puts failed after 5 s.
- **Cause:** A full backlog refused every commit above 40 µs, and each opening went to the first retry, whatever its cost.
- **Fix:** Commits of up to 1 ms, of up to 20 ms and above have separate backlogs. Only a commit's own class and the cheaper ones can refuse it.
- **Cost:** The backlogs of all users add up to 3.5 s instead of 2 s. Within one class and user, retries still race.
- **Test:** `TestBacklogRefusesOnlyCostlyCommitsOfItsUser`, `TestBacklogRefusesRevocationOfLargeLease`.
