# The background step of a rank without a mark got SIGTERM

- **Found by:** a model testing [SIGTERM without a stop](../sigterm-without-stopping.md). No release had the bug.
- **Symptom:** with a real `RLIMIT_RTTIME`, or a rank of another user, 195 of 200 steps of `trap './save & exit' TERM` died.
- **Cause:** such a rank's steps were recognized only as its children, and not once they were orphans.
- **Fix:** while a process without a mark may respond, every new orphan without a mark counts as a step.
- **Cost and limits:** in such a job, a worker that a dying parent forks between the listing of its children and its signal gets only SIGKILL.
- **Test:** `TestPreemption/step_of_a_rank_without_a_mark` in test/e2e.
