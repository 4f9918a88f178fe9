# A resumed relay moved a leaf to a store that no longer existed

- **Found by:** a model reading the choice of parents, and then testing it with a relay that was paused during a second bootstrap.
- **Symptom:** A restarted leaf lost its parent while the relay resumed. It adopted the old store, and then refused the current one until its next restart.
- **Cause:** The relay read the heartbeats that were queued in its socket, and reported their quorum age as new. The current store had no record of the old one.
- **Fix:** Before a broker moves to a store that does not record its own as replaced, a `Confirm` through the candidate must succeed. Discarding late heartbeats
  in the relay was rejected: a resumed follower, and a relay of an earlier release, make the same claim.
- **Cost:** Such a move takes one more round trip and handshake.
- **Test:** `TestResumedRelayMovesNoLeafToItsFormerStore`.

A model testing this fix measured the cost at a round trip of 1.55 s: adopting an unrelated store took 17 to 27 s, against 7 to 12 s before.
