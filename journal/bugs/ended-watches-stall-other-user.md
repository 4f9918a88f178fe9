# Ended watches stall another user's watches

- **Found by:** a model as tester.
- **Symptom.** A user's 20,000 watches each end at their first change, and its process stays connected. Of another user's 15,000 watches on that leaf, the last then deliver neither a change nor an error within 15 s. Release 0.9.0 delivers the changes.
- **Cause.** A watch that ends after a reply sends no withdrawal, so it and its feed stay reserved for one to two `reservationPeriod`s.
  The final check of `checkWatch` omits reservations. `checkLongLived` counts them and returns `ErrOverloaded`, which the client retries.
- **Fix.** A paused watch holds memory for at most a second, and is then only remembered as established. See [shares.md](../shares.md#paused-watches).
- **Test.** `TestEndedWatchesHoldNoMemoryAfterTheirFeeds`, and the scenario of this name.
- **Cost.** Each request of a watch adds and deletes a map entry, which was not timed. A watch that pauses for over a second can end if others have filled the server meanwhile.
