# A change of leader aborted a fence after an idle period

- **Found by:** a model testing a job that computes between two fences while others pass 262,144 rounds. After the leader's death, both ranks got "has no record of the round any more".
- **Cause.** A lost fence resumes from a version that preceded the call. The Go client refreshed its log index before a commit, but took that version from its last read.
- **Fix.** A connection's version advances with its log index: from the handshake of a probe, and from each commit's reply.
- **Test.** `TestFenceHasTheVersionOfItsLogIndex` in client.
