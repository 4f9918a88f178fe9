# One user's listings keep `job inspect` from showing any awaited key below a relay, also to root

- **Found by:** a model testing release 0.9.0. File positions are of that release.
- **Trigger:** no fault. A user calls `ListAwaitedKeys` on distinct prefixes of its own job, from 2,000 goroutines on one leaf. Another user, and root, run `job inspect` on another leaf of that relay.
- **Symptom:** none, with `overloaded: 16 listings of awaited keys are queued`.
- **Cause:** internal/broker/survey/waits.go:50 has one queue of 16 prefixes for a relay's whole subtree, which drains at under 10 a second. `wire.ListWaits` names no user, so the user's retries take each free slot.
- **Fix:** `ListWaits` names its user, who gets no more of the relay's queue, or of each node's open queries, than remains free. See [shares.md](../shares.md).
- **Test:** `TestUserWhoFillsAResourceDisturbsNoOther`, and the scenario of this name.
- **Cost:** one user, or all with full access, can queue 8 prefixes in place of 16.
