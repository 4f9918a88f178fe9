# One refused fragment discards every staged commit

- **Found by:** a model reviewing release 0.9.0.
- **Symptom:** in the simulation, a commit of 4 MiB failed with "the leader is handing over", although that handover was abandoned. Its client had to send it again.
- **Cause:** the stager refused its current commit at any error of the log, and then each queued one.
- **Fix:** it repeats the fragment in the next tick. The end of the term still refuses all. A follower that loses its leader still refuses its own, so that their clients can take another path.
- **Test:** `TestLargeCommitOutlastsAbandonedHandover`.
- **Cost:** in a handover that succeeds, large commits are refused at its end, and not at its start.
