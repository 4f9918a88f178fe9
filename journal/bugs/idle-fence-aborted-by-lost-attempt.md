# A change of leader aborted a fence after an idle period

- **Found by:** a model testing a job that computes between two fences while others pass 262,144 rounds. After the leader's death, both ranks got "has no record of the round any more".
- **Cause.** A lost fence resumes from a version that preceded the call. The Go client refreshed its log index before a commit, but took that version from its last read.
- **Fix.** A connection's version advances with its log index: from the handshake of a probe, and from each commit's reply.
- **That was not enough.** An idle machine passes 270,000 rounds in less than the 5 s for which a log index is used, and the script failed 7 of 7 runs there. A rank arrives only after its writes were applied, so the Go and C clients now resume from the version before that of the writes. That rule needs no timing constant. The older version remains for a call whose writes have an unknown outcome.
- **Tests.** `TestFenceHasTheVersionOfItsLogIndex` and `TestLostFenceResumesFromItsWrites` in client.
