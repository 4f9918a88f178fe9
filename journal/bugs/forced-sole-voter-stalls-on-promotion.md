# The forced recovery of a sole voter stalled on a pending promotion

- **Found by:** the simulation of membership changes, and then a model testing `force-recover` on real processes. Release 0.6.0 has it too.
- **Symptom:** If the voter and its learner both rebooted during the promotion, the command timed out in 5 of 5 runs. A second one succeeded.
- **Cause:** The founders come from the applied membership, which has one voter. The learner discards its log to join, the promotion at the log's end makes it a voter, and no leader is elected.
  Two founders of three voters stalled in the same way on the promotion of a fourth.
- **Fix:** If the member that accepted has gained a voter in the new store, and that store does not serve, the command sends another request, whose founders include that voter.
  Every check applies again, so it changes nothing while there is a leader or an automatic recovery can succeed.
- **Cost:** Such a recovery waits another 3 s without a leader, and adds two IDs to the lineage and to `stores.log`.
- **Test:** `TestOneForcedRecoveryCompletesPendingPromotion`, for one and for three voters.

## Rejected on review

- A sole voter could count its durable promotion as committed, and recover without a command. That does nothing for three voters.
- Learners as founders. The voter does not poll them, and one that hears of the election first has already discarded its log. It also changes the checked protocol.
- Dropping the promotion from the log. An absent member may have committed it, and later entries too.
