# A broker of 0.3.0 revealed a previous job's values

- **Found by:** a model testing upgrades.
- **Symptom:** After a prefix passed to another user, that user read the previous job's deleted value at an old token, on a broker of release 0.3.0.
- **Cause:** That release knows no start versions of grants, and nothing else checked them.
- **Fix:** Its parent refuses a watch from before a grant of the target, and marks its pins with `wire.AnyUser`. The member refuses such a pin if the snapshot has, within a later grant, an item that the newest tree lacks. Refusing every pin below the newest grant was rejected: each start of a job would end all listings on such brokers.
- **Cost:** Such a snapshot also expires for that broker's other users. Three gaps remain: the old broker reuses a pin for 1 s without asking, its feeds can name deleted keys, and a parent of release 0.4.0 or 0.5.0 does not mark the pin.
- **Still open:** the reused pin. The feeds were [fixed later](old-broker-feed-names-deleted-keys.md).
- **Second symptom:** The member's check visited every new key of a prefix that had been non-empty: 15 to 33 ms for 300,000 keys, at each renewal. It now seeks past each run of new keys, and refuses after 256 runs, which took 1.4 ms (`TestPinForAnyUserSkipsRunsOfNewKeys`).
- **Tests:** `TestRelayChecksStartVersionsForAChildOfRevision0` and `TestPinForAnyUserIsRefusedOnlyIfItRevealsAnEarlierValue`.

## Attempts at the reused pin

The old broker reuses a pin for 1 s from its request, and only a change of store clears it. So a parent can only keep the pin or the grant from it.

| Attempt | Result |
|---|---|
| Answer each of its pins after 1 s, so that none is reused | Built, and the case passed. A listing of 60,000 keys took 34 s in place of 0.14 s, because each page pins. That would time out jobs throughout the upgrade |
| Withhold a new grant until the pins that this parent served are 1 s old | Unsound: the broker also gets the policy from the leader and from its next parent, and neither knows those pins |
| Every node withholds every new grant from it for 1 s for each old hop | It then answers a new job with the final "permission denied". Delaying its confirmations prevents that, but delays all Latest reads and barriers by seconds at each start of a job. The number of old hops is also unknown |
| Delay or refuse a grant for some time after the prefix's previous grant ended | Unsound, and not built. The reuse starts at the last request of the pin, not at the end of the grant. The old broker keys its pins by version alone, so any user's exact read of any key renews one for as long as the grant waits |
| The same, and members refuse such pins during the wait | Not built. It needs a replicated record of pending grants, and so a feature level that is off while any member runs 0.3.0. A cut-off member would keep serving the pin, and each old hop adds 1 s |
