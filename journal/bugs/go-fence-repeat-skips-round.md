# A Go barrier that followed a canceled fence counted in the next round

- **Found by:** a model testing release 0.10.0, from a lead. Release 0.9.0 has it too.
- **Symptom:** a `Barrier` that started after the cancellation of a `Fence`, and before its return, drew a new ticket. The fence's round had completed, so the other ranks passed the next round alone.
- **Cause:** the session recorded the fence's round only when its attempt ended.
- **Fix:** it records the round before it sends the fence. The fence later replaces or deletes only that record, so it cannot restore a round that the other call has resolved. An allgather whose ticket an overlapping call has taken compares its value.
- **Cost:** one map entry for each fence in flight, as for a barrier.
- **Test:** `TestBarrierResumesFenceThatHasNotReturned`.
