# The forced recovery of a sole voter stalls on a pending promotion (open)

- **Found by:** the simulation of membership changes, and then a model testing `force-recover` on real processes. Release 0.6.0 has it too.
- **Symptom:** If the voter and its learner both rebooted during the promotion, the command timed out in 5 of 5 runs. A second one succeeded.
- **Cause,** read but not traced: the founders come from the applied membership, which has one voter. The learner discards its log to join, the promotion at the log's end makes it a voter, and no leader is elected.
- **Fix:** None was tried.
- **Test:** The case `forced-sole-voter-stalls-on-promotion` in test/known-issues, which is expected to fail.
