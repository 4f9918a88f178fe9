# A failed job waited for a launcher that was killed during a suspension

- **Found by:** a model testing [the suspension of a job](../suspension.md). No release had the bug.
- **Symptom:** if a rank failed first, its launcher waited for the whole `--timeout`, and left the dead launcher's keys.
- **Cause:** only the previous node expired a suspended launcher, and only until the job failed.
- **Fix:** the author of the failure does so for all nodes while it waits. A live launcher therefore leaves the suspended state also after a failure.
- **Cost:** an author that waits for over 11 s reads one key of each node at that interval.
- **Test:** the scenario of this name.
