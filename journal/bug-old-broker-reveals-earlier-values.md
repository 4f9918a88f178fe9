# A broker of 0.3.0 revealed a previous job's values

- **Found by:** a model testing upgrades.
- **Symptom:** After a prefix passed to another user, that user read the previous job's deleted value at an old token, on a broker of release 0.3.0.
- **Cause:** That release knows no start versions of grants, and nothing else checked them.
- **Fix:** Its parent refuses a watch from before a grant of the target, and marks its pins with `wire.AnyUser`. The member refuses such a pin if the snapshot has, within a later grant, an item that the newest tree lacks. Refusing every pin below the newest grant was rejected: each start of a job would end all listings on such brokers.
- **Cost:** Such a snapshot also expires for that broker's other users. Three gaps remain: the old broker reuses a pin for 1 s without asking, its feeds can name deleted keys, and a parent of release 0.4.0 or 0.5.0 does not mark the pin.
- **Still open:** The reused pin and the feeds were both shown on real programs, the feeds also on an upgraded leaf below a relay of 0.3.0. The old broker answers those requests without its parent, and sends its leaves no start versions.
- **Second symptom:** The member's check visited every new key of a prefix that had been non-empty: 15 to 33 ms for 300,000 keys, at each renewal. It now seeks past each run of new keys, and refuses after 256 runs, which took 1.4 ms (`TestPinForAnyUserSkipsRunsOfNewKeys`).
- **Tests:** `TestRelayChecksStartVersionsForAChildOfRevision0` and `TestPinForAnyUserIsRefusedOnlyIfItRevealsAnEarlierValue`.
