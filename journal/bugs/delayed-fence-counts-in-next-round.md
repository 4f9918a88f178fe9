# A delayed fence counted in the next round

- **Found by:** a model reading the protocol, and then reproduced with real processes.
- **Symptom:** A fence's request was delayed, and its call ended with `ErrOutcomeUnknown`. The round completed through `Barrier`, or was deleted. The request then
  arrived in the next round and released the other ranks early. An allgather returned that rank's value of the previous round.
- **Cause:** The round was read when the merged commit was applied. The argument that this precedes a retry's outcome assumed that a retry has one.
- **Fix:** The request has a version that preceded it, and the merged commit's result has the version of the name's last outcome. If a round ended
  in between, the broker only reports the round, and a client that still waits arrives itself.
- **Rejected:** Refusing a ticket that has counted misses a restarted rank and a deleted round. Settling the commit before `Barrier` misses a restarted rank.
- **Test:** `TestDelayedFenceDoesNotCountInNextRound`, `TestDelayedAllgatherDoesNotCountInNextRound`, and `test_delayed_fence_does_not_count_in_next_round` for the C library.
