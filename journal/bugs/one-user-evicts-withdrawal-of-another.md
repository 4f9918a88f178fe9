# One user's barriers evict another's withdrawal, so a delayed arrival counts

- **Found by:** a model reading release 0.9.0. It was reproduced in the state machine, and not on processes.
- **Trigger.** A user is at its share of open rounds. Another user's withdrawal overtakes its arrival, as after a change of parent, and leaves a round without ranks.
- **Symptom.** The barrier is released with the rank that had withdrawn.
- **Cause.** Each arrival beyond a share evicted all rounds without ranks, of any user. Only such a round has the epoch that rejects the delayed arrival, and the size of a challenged round.
- **Fix.** From level 8, an owner cannot evict the round of one who has fewer rounds, for 10 s after its last withdrawal or its challenged sets' expiry. A set that is older than that gets a challenge anyway.
- **Limits.** The owner with the most rounds can still lose its own. Sparing those too would let withdrawals refuse live rounds.
- **Cost.** An arrival at the limit examines up to 64 rounds for each eviction. If all are spared, it gets `ErrOverloaded`.
- **Tests.** `TestUserAtItsShareEvictsNoRecentWithdrawalOfAnother`, `TestOldWithdrawalsOfOthersRefuseNobody`.
