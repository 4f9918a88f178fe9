# A repeated bootstrap blocked the first start

- **Found by:** a model testing bootstraps.
- **Symptom:** One of three voters had accepted the store's ID when another was bootstrapped again. No leader ever appeared.
- **Cause:** The other two derived a new ID, and waited because the first held another store. An accepted ID was final.
- **Fix:** `reviseBootstrap`. A member that has seen no election derives the ID again if no voter has seen one either, and its own ID has no majority. If a majority has started without it, it joins that store. Voters do not wait for a learner with an outdated ID.
- **Rejected:** Adopting the first member's ID. A majority may have used it, and then lost its disks.
- **Cost:** A client that read the empty store before its first election gets `ErrWrongStore` if the ID is then replaced.
- **Tests:** `TestNewStoreStartsAfterRepeatedBootstrapOfVoter` and `TestBootstrapDoesNotWaitForLearnerWithOutdatedStoreID`. In one run of 9,000 simulated first starts, with 2 to 5 voters and up to 7 crashes or power losses, every store started. An earlier version waited for the learner, and failed 2 of 3,000.
