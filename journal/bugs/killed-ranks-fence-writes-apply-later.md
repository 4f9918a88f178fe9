# A broker sent the fence writes of killed ranks

- **Found by:** a model testing a broker whose parent answered 1 s late. It killed 20 ranks that waited behind the first rank's merged commit, and restarted the job. Their writes then replaced the new job's keys.
- **Cause.** A part was copied into a merged commit, which was the broker's own request with a deadline of its own. Nothing tied it to the callers.
- **Fix.** A merged commit is encoded from the open fences, and again after a wait for the broker's window. Once all its fences have ended, it is withdrawn from the queues of relays and of the leader.
  A fence that times out before it was sent now fails as not applied, like a commit.
- **Cost and limits.** None: `BenchmarkRank/fence` went from 2,725, 2,894 and 3,231 ns to 2,239, 2,541 and 2,627, since parts are copied once less. A merged commit that has left its broker stays whole while any of its ranks waits.
- **Test.** `TestWritesOfEndedFencesAreNotSent` and `TestFenceThatTimesOutAtItsBrokerIsNotApplied` in broker.
