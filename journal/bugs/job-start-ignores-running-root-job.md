# `job start` gave away the prefix of root's job

- **Found by:** a model testing jobs.
- **Symptom:** a second user's job started on the prefix of root's running job, and read its keys.
- **Cause:** a job is recorded as a grant, and root got none.
- **Fix:** from feature level 4, root's job is a grant of user 0. `ListJobs` therefore lists it.
- **Cost:** root's jobs count towards the policy's size. One that started below level 4 has no record.
- **Tests:** `TestJobOfRootReservesItsPrefix`.
