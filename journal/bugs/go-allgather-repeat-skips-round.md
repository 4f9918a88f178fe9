# A Go allgather that followed a canceled one counted in the next round

- **Found by:** a model testing release 0.10.0, after the fix of [the same bug in a fence](go-fence-repeat-skips-round.md).
- **Symptom:** an allgather that started after another's cancellation, and before its callback, joined the next round. Both ranks got the values of two different steps.
- **Cause:** the session's record of a round ended at the release, and was restored after a failed read of the values. Calls also found the record only at certain steps, so each gap between them needed its own patch.
- **Fix:** the rule of the C client, in `clientcore/round.go`. A barrier, fence or allgather references the record from its start, and arrives only in the record's round. The record stays listed until a caller has the outcome, which for a pipelined call is at its callback.
  Unlike in C, overlapping calls do not wait for each other: a pipelined call advances only in `Poll`, so a blocking call on that goroutine would wait until its timeout. They share the round's position and ticket, and the store gives each the outcome.
- **Cost:** one allocation of 32 bytes for each call, and one more lock of the session's mutex for a fence.
- **Tests:** `TestOverlappingRepetitionGetsTheSameRound` cancels each kind of call at every step, blocking and pipelined. `TestPipelinedCallKeepsItsRoundUntilItsCallback` cancels nothing.
