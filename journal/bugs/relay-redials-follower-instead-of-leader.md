# A relay redials its faulty follower, and never tries the leader

- **Found by:** a model as tester.
- **Trigger.** One of three members is dead. The follower's large packets to a relay are dropped, and handshakes pass. A client reads a value of 12 kB.
- **Symptom.** The read fails for its whole timeout of 25 s, in which the relay reconnects to the follower 11 times. Under load, small Latest reads and barriers on the relay also failed for 10 s and 12 s.
- **Cause.** `Upstream.dialNextParent` skips the leader in the first pass, and that pass ends with the current parent. Its new connection is healthy until the next large reply, so `dialCount` is reset and no second pass starts.
- **Fix:** the failed fetch starts [path checks](../path-checks.md#failed-fetches), which outlast a new connection to the same peer, and include the leader.
- **Cost:** see there. The leader must deliver the fetch within 0.5 s.
- **Tests:** the scenario of this name, and `TestRelayMovesToLeaderIfItsOnlyFollowerDropsLargeReplies`.
