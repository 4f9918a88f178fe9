# A store that `stores.log` lacked stopped the restored one (partly fixed)

- **Found by:** a model testing restores on real processes.
- **Symptom:** An administrator without `stores.log` restored an older store's backup. A member booted from its old disk beside the omitted machines, revived their store, and stopped the restored one. A broker then committed in the replaced store.
- **Cause:** That file was the [only source](old-disk-stops-restored-store.md) of the order of the two stores.
- **Fix:** `restore` asks each member for every store that its machine knows: those that it has held since it booted, those of the directories beside its data directory, and those of the brokers and peers that have dialed it. Whatever exists before a restore precedes it, so no source can give a wrong order. No rule for stopping a member has changed.
- **Cost:** One file in the witness directory, and one request. Each member reads the logs of the directories that were moved aside, without their checkpoints.
- **Test:** `TestRestoreFindsReplacedStore`, with each source alone, and `TestEmptyMemberReportsStoreOfItsPeers`.

## Still open

If the file lacks the store, every member and broker has restarted without its old disk, and the omitted machines are down, nothing records the order.
The disks are then equal for both orders of the restores. The case is `unrecorded-store-stops-restored-store`. These were rejected on review, and not built:

| Option | Why not |
|---|---|
| Refuse a restore that finds no record | A restore on new machines, which the runbook allows, looks the same. So does an outdated copy of the file. An operator who lacks the ID could only override the refusal |
| A member that two unordered stores list stops itself | One leftover machine would stop a restored store that has kept two of its three machines |
| That member stops neither store | Omitted machines would keep acknowledging commits after every ordinary reboot of that member |
| A rebooted member waits while an unordered store dials it | It races with the recovery, and stopped machines would block the store after a power loss |
