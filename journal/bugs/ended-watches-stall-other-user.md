# Ended watches stall another user's watches (open)

- **Found by:** a model as tester.
- **Symptom.** A user's 20,000 watches each end at their first change, and its process stays connected. Of another user's 15,000 watches on that leaf, the last then deliver neither a change nor an error within 15 s. Release 0.9.0 delivers the changes.
- **Cause.** A watch that ends after a reply sends no withdrawal, so it and its feed stay reserved for one to two `reservationPeriod`s.
  The final check of `checkWatch` omits reservations. `checkLongLived` counts them and returns `ErrOverloaded`, which the client retries.
- **Test.** The scenario of this name, which is expected to fail.
