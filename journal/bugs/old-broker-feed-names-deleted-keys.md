# A feed on a broker of 0.3.0 named keys from before a grant

- **Found by:** a model testing upgrades.
- **Symptom:** On or below a relay of release 0.3.0, a new user's watch from an old token named a key that had been deleted before its grant.
- **Cause:** The parent checked a feed's request against the grants only on arrival. A request that was already waiting kept the feed, and its earlier changes, alive.
- **Fix:** The parent repeats that check at each change of the policy, before it sends the change. The old broker drops a feed whose request fails.
- **Cost:** On such a broker, each new grant resets the watches within its prefix.
- **Not covered:** If the feed's next request is in flight, or the broker learns the grant from the leader ahead of its parent, the feed lasts for that round trip or lag. This was not reproduced.
- **Test:** `TestGrantEndsWaitingWatchOfAChildOfRevision0`.
