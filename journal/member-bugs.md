# Bugs in the Raft driver

| Symptom | Found by | Cause | Fix and test |
|---|---|---|---|
| Members diverged and a committed write was lost, with no disk damage | Simulation (simulation.md) | With asynchronous storage writes, Raft sends `MsgVote` before the candidate's term is durable, and can win without its own vote. A leader that crashed before its first sync won the same term again, and wrote other entries at the same indexes | Vote requests wait for the sync. `TestLeaderHasDurableTerm`. Tag `baseline` has this bug |
| One 16 MiB put took 16 to 120 s with the race detector on a loaded machine | End-to-end and client tests | Copies on the loop outlasted the election timeout, and each election made the client resend. Forgetting a leader also failed every proposal, even if that leader returned in the same term | A grace period for announced large batches (commit-pipeline.md). `TestStallDuringLargeCommitCausesNoElection` |
| A silent leader was never replaced while a client kept resending a large commit | Reading the first version of that fix | Each announcement extended the grace period, even for a batch that was then refused | Silence is excused only up to the largest single announcement. `TestRetriedLargeCommitDoesNotPreventFailover` |
| Failover took up to 2.1 s after a silent death | `TestCommitsResumeAfterLeaderDeath` | A random timeout of whole ticks has eight values, so votes split | Voters campaign in turns |
| A member that had just rejoined needed a second recovery after a restart, and stalled if a peer was down | `TestDamagedMemberRejoinsAndVotes` | It served as soon as the protocol asked for a witness, before the witness was written. An operator who waits for the role `follower` would have been misled | Serving waits for the witness |
