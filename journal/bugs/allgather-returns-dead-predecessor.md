# An allgather returned the value of a rank's dead predecessor

- **Found by:** a model testing the job start with real processes.
- **Symptom:** A rank and its broker were killed, and the rank restarted elsewhere with a new value. For 10 s, half of the rounds returned the old value to every rank.
- **Cause:** Both calls counted, and the state machine kept the value with the lower random ticket.
- **Fix:** It keeps the value that was written last. Only a rank with several callers costs a lookup in the tree.
- **Rejected:** Releasing such a round without values, so that all ranks repeat it. Two live callers of one rank would then repeat rounds without end.
- **Test:** `TestRankWithSeveralCallersGetsTheValueWrittenLast`.
