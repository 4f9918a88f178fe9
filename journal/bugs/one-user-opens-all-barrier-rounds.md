# One user on eight nodes opened all barrier rounds

- **Found by:** a model testing the isolation of jobs.
- **Symptom:** a job waited at 16,384 barriers on each of eight brokers, and no other job could open one.
- **Cause:** only each broker counted a user's barriers.
- **Fix:** from feature level 5, [the owner of a round](one-job-blocks-all-barriers.md) may have no more rounds than remain free.
- **Cost:** a restricted user can have 65,536 open rounds in place of 131,072.
- **Test:** `TestUserLeavesRoomForBarriersOfOthers`.
