# Old disks resumed a store that a bootstrap had replaced

- **Found by:** a model testing recovery and restores.
- **Symptom:** The first store's volumes returned at a reboot. A restarted broker served that store, and the second one's commits were gone.
- **Cause:** No file recorded a bootstrap's generation, and a broker forgot it at a restart.
- **Fix:** Brokers and administrator's clients always save the roster, and a bootstrapped store's generation stays their minimum. See [replacing a store by a bootstrap](../bootstrap-replacement.md).
- **Cost:** Returning to the first store needs the brokers' roster files deleted, besides their restart.
- **Tests:** `TestRestartedBrokerRefusesStoreBeforeSavedBootstrap`, `TestBootstrapGenerationLastsUntilClusterFileChanges` and `TestStoreBeforeBootstrapGetsNoRequestAfterRestarts`.
