# Large commits skip their pause while small ones wait for them

- **Found by:** a model testing the bounds on a commit's work.
- **Trigger:** a restricted user sends commits of 90,000 prefix deletions from 8 callers, each of which holds the state machine for 0.65 s.
- **Symptom:** another user's 1,000 handoffs a second stalled for 6 to 10 s in four of four runs, and its leases of 5 s ended in two.
- **Cause:** the small commits that waited for an apply filled the brokers' windows. The leader then saw no new one for 100 ms, counted the store as idle, and let the next large commit in without its pause.
- **Fix:** the store is not idle while an entry of small commits waits behind a committed large one. The slowest handoff took 0.65 s in two of two runs.
- **Cost:** that user's commits now get their seventh of the time, so most of the 8 callers time out.
- **Test:** `TestLargeCommitPausesForSmallOnesThatWaitedForItsPredecessor`.
