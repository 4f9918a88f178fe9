# An arrival with a wrong size took over a challenged round

- **Found by:** a model testing barriers across a change of leader.
- **Symptom:** An arrival with another size came just after the last rank's. The ranks of the right size got the final `ErrInvalidArgument`.
- **Cause:** A challenge empties the holds until their brokers answer, and a round without ranks took the size of any arrival.
- **Fix:** From feature level 6, a challenged hold fixes the size until it is withdrawn or would have expired. Its deadline records that time, so no format changes.
- **Cost:** Another size is refused for as long as a dead broker's arrival would have counted without the challenge.
- **Test:** `TestChallengedRoundKeepsItsSizeUntilItsHoldsEnd`.
