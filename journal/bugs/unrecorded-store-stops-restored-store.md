# A store of which nothing has a record stops the restored one

- **Found by:** models testing restores on real processes. It is what two fixes have left.
- **Symptom:** A backup of an older store is restored on one member and on new machines, without `stores.log`, after that member and the brokers have rebooted.
  The member then boots from its detached old disk, beside the omitted machines. They stop the restored store, and can acknowledge commits that it lacks.
- **Cause:** Neither lineage has the other store. The members then believe the store that their shared voter serves.
- **Test:** `test/scenarios/cases/unrecorded-store-stops-restored-store.py`.

## Attempts

| Source of the order | Result |
|---|---|
| [`stores.log`](old-disk-stops-restored-store.md) | Released. Lost with that file |
| [Witness directories, moved data directories, brokers and peers](unlogged-store-stops-restored-store.md) | Released. Lost if all have restarted or are detached |

## What is left

With every record lost, the disks are the same for both orders of the two restores, except for their first versions. A rule that spares the restored store here
therefore lets omitted machines [keep serving](restore-misses-replaced-machines.md) in the other order. [The second fix](unlogged-store-stops-restored-store.md#still-open) lists four rules that were rejected.

The first versions are times of the administrators' clocks. Comparing them was reviewed twice, and not built. A wrong clock would make a replaced store
ignore its successor and acknowledge commits, after an ordinary restore that works today. Stores from before 0.6.0 have no such time, and no release sends it in a ping.
- **Fix:** [store-generations.md](../store-generations.md).
