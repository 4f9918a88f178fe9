# Old disks displaced the store that every cluster file named

- **Found by:** a model testing recovery and restores.
- **Symptom:** Clocks were ahead at a bootstrap, so a later restore took a lower generation. Two old disks then replaced the restored store.
- **Cause:** Only the brokers knew the bootstrap's generation, and they did not report it.
- **Fix:** Brokers report it to empty members too, and `restore` and `force-recover` exceed it. See [replacing a store by a bootstrap](../bootstrap-replacement.md).
- **Cost:** A restore waits 1 s if no broker has reported.
- **Tests:** `TestRestoreOutranksBootstrapThatOnlyBrokersKnow`.
