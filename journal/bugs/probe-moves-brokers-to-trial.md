# A trial on former members took the brokers from a healthy store

- **Found by:** a model testing the fixes of recovery, before their release.
- **Symptom:** Brokers with their first cluster file moved to a store that was bootstrapped on retired machines, and stayed there after a new file and a restart.
- **Cause:** A broker probed its file's members whenever those differed from the roster, although the file was the older one.
- **Fix:** It probes only if the file's members have changed since the roster's did. A file with other members also ends a saved minimum generation.
- **Tests:** `TestBrokerKeepsHealthyParentBesideTrialOnMembersOfItsOlderFile` and `TestBootstrapGenerationLastsUntilClusterFileChanges`.
