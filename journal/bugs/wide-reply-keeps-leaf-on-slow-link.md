# A leaf kept a relay while a large reply crossed a very slow link

- **Found by:** a model testing the fix of [the wide read's livelock](wide-read-parent-livelock.md), which caused it.
- **Symptom:** A reply of 4 MB took 80 s on the link from one relay. Commits and Latest reads on the leaf failed meanwhile, although the other relay was healthy.
- **Cause:** Each byte of the reply ended the link's silence. Only heartbeats led to a probe or a round, and they were queued behind the reply.
- **Fix:** A frame that is incomplete for 625 ms starts rounds. After 2 s the parent loses them if another call is open, because a limit may apply to that connection alone. A move discards the frame, so the next parent's frames get 8 s without a move, and four times more after each further one.
- **Cost:** If all links are slow, a large reply may start again, once for each factor of four in its duration. A leaf with only one relay does not leave it for the members.
- **Tests:** `TestQuietLeafLeavesRelayThatSendsAWideReplySlowly`, `TestLeafLeavesRelayWhoseIncompleteFrameBlocksOtherCalls` and `TestWideReplyArrivesWhileEveryRelaySendsSlowly`.
