# `job start` gave a second user a prefix inside another's running job

- **Found by:** a model that followed the manual as a new user.
- **Symptom:** `job start job/9/0/sub/ --user B` succeeded within user A's job `job/9/0/`, so A could read and write B's keys.
- **Cause:** a start looked only for grants within its prefix. An enclosing grant may be an administrator's deliberate one, and nothing told it from a job's.
- **Fix:** from level 8 a start marks its grant, and is refused within another user's marked grant.
- **Cost and limits:** one byte for each grant in a checkpoint. Jobs that started below level 8 have no mark.
- **Test:** `TestJobCannotStartWithinAnotherUsersJob` in internal/state/policy.
