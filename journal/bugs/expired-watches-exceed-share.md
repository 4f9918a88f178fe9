# Watches from an expired version exceed their user's share

- **Found by:** a model as tester. 20,000 watches that had paused for 100 s all resumed beside another user's 7,000, although they count as new, and the share is 18,600.
- **Cause.** A log of the admissions showed that all 20,000 did count as new. Their version had expired, so each request failed and closed its feed, and left a reservation. All first requests arrived within 130 ms, before any second one.
  `admitWatch` counted no feed for those reservations, and a reserved watch opens its feed outside the share. A burst could so take almost all of a leaf's watches. The simulated watches had resumed one at a time, from a retained version.
- **Fix.** Against a new watch, a holder's reservations also count for the feeds that it lacks. Short watches still have theirs, so they [do not stall](short-watches-stall-beside-open-ones.md).
- **Cost.** Reserved watches that share a feed count as if each had one. Only their holder's new watches wait for that, for at most a second.
- **Test.** `TestWatchesFromAnExpiredVersionStayWithinTheShare`.
