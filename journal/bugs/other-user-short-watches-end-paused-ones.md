# Another user's short watches end paused ones

- **Found by:** a model as tester.
- **Symptom.** The consumers of a user's 20,000 watches pause for 28 s. Another user has 5,000, and meanwhile runs 50,000 that end at their first change.
  About 50 of the first user's watches then end with `ErrQuotaExceeded`, although the open ones take 25 of the leaf's 35 MiB.
- **Cause.** The ended watches take the `pausedWatchTable` past its bound. `selectExcessHolders` selects each holder with over half of the largest `dormantBytes`, so the first user's watches count as new.
- **Fix.** Only the holder with the most dormant watches loses them, and replaced ones count twice.
- **Test.** The scenario of this name.
