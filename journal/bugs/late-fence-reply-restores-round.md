# A late reply to a Go fence restored a resolved round

- **Found by:** a model testing release 0.10.0. Release 0.9.0 passes the scenario.
- **Symptom:** a `Pipeline.Fence` timed out, and a blocking `Barrier` resumed its round before the pipeline was polled again. The rank's next barrier then returned that round's token at once, without the other ranks.
- **Cause:** after a reply that says that the round is incomplete, `Fence.finishAttempt` calls `recordRound`, which also inserts a record if the other call has deleted it.
- **Fix:** [that of the allgather](go-allgather-repeat-skips-round.md). A call changes only the record that it references, and nothing lists a resolved record again.
- **Test:** the scenario `late-fence-reply-restores-round`.
