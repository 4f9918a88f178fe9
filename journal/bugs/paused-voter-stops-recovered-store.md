# A voter that missed the undoing of a restore stopped the recovered store

- **Found by:** a model testing [the reports of a voter without a leader](restore-misses-machine-of-failed-successor.md).
- **Symptom:** Two members got their old directories back and were force-recovered. The third, paused meanwhile, resumed with the restored store and stopped them.
- **Cause:** Only a voter of another forced store needed a leader for that report, but a voter of a restored store can miss a forced recovery too.
- **Fix:** Every report to a forced store needs a leader.
- **Cost:** A lone voter no longer stops an omitted forced store that `stores.log` lacked. That is part of the open issue `unlogged-store-stops-restored-store`.
- **Test:** `TestRestoredVoterNeedsLeaderToStopForcedStore`.
