# Repeated pauses of the leader starved a barrier

- **Found by:** a model testing [the fix that dates holds](delayed-first-arrival-releases-barrier.md). No release had the bug.
- **Symptom:** With a leader that ran 0.1 s in every 0.45 s and slow broker links, commits succeeded and barriers timed out.
- **Cause:** A pause had no duration in the log, so each one outdated every answer in flight, and the challenge repeated.
- **Fix:** The pause command has its duration. Holds are dated in barrier time: log time, plus the pauses, plus 10 s for each election, whose duration is unknown.
  One comparison of age replaces the rule about the last interruption.
- **Cost:** One field in the checkpoint header and the digest, from feature level 6. Earlier releases ignore the command's body.
- **Test:** `TestHoldCompletesRoundOnlyWithRecentLogTime`, the cases with pauses.
