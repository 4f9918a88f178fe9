# A leaf kept a relay that accepted no second connection

- **Found by:** a model testing the broker tree.
- **Symptom:** A relay's port changed, and the relay reloaded before its leaf. Small reads on the leaf worked, and listings, large reads and large commits failed.
- **Cause:** The bulk link always goes to the current parent, and a failure to dial it did not affect the choice of parent.
- **Fix:** That failure is logged, and the broker looks for another parent until one replaces the current one, or the current one accepts a connection.
- **Cost:** The request that made the failed dial gets an error, and its client retries it.
- **Tests:** `TestBrokerLeavesParentThatAcceptsNoBulkLink`.
