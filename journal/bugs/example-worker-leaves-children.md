# The example scheduler's worker left a job's children running

- **Found by:** a model reading examples/scheduler.
- **Symptom:** after the worker's death or the end of its lease, they could run beside the job's next attempt.
- **Cause:** the cancellation and `Pdeathsig` killed only `sh`.
- **Fix:** a job has its own process group, with a process that kills the group when a pipe from the worker closes.
- **Cost:** one more process for each job. A child that leaves the group survives.
- **Test:** `TestExamplesSchedulerEndsChildrenOfKilledWorker`.
