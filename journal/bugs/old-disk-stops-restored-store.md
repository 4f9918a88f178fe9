# A machine with a disk of the replaced store stopped the restored store

- **Found by:** a model testing restores on real processes.
- **Symptom:** An earlier store's backup was restored on one member and on new machines with the other two names. That member booted from its old disk beside the old machines. The new machines stopped, and a broker committed in the replaced store.
- **Cause:** [The fix for machines whose names were taken](restore-misses-replaced-machines.md) is symmetric. Neither store's lineage had the other, so whichever store the shared voter served stopped the other one.
- **Fix:** `restore` and `force-recover` append each store that they create to `stores.log` beside the administrator's credentials. A restore adds the latest of those to its lineage, which holds 32. Only a store that one of these commands created can stop another.
- **Rejected:** Comparing first versions, which are times of a wall clock: a wrong clock would keep a replaced store serving. Recording the last store beside the witness, which the reboot for a change of disks clears.
- **Cost:** One file on the administrator's machine, one field in the restore request, and up to 31 more IDs in each ping and `Welcome`.
- **Still open:** The file lacks stores that release 0.5.0 or another copy of the credentials created. The members' disks are then the same for both orders of the two restores, so no rule without a clock can tell them apart. [A later fix](unlogged-store-stops-restored-store.md) adds other sources.
- **Test:** `TestRestoreRecordsStoresCreatedAfterItsBackup`.
