# A second bootstrap reused the store ID

- **Found by** a model that reproduced a known issue on real processes.
- **Symptom.** After all members lost their disks and were bootstrapped again, two commits had one token.
- **Cause.** The store ID was the cluster file's `store_id`.
- **Fix.** Each bootstrap stores a random nonce. The ID is the bootstrap's hash plus all voters' nonces, and each member derives it itself. A member without peers draws its nonce when it starts.
- **Rejected.** An ID chosen by one member is reused if that member's unused disk survives. Nonces held only in memory leave members with different IDs after a crash during the first start.
- **Cost.** The store ID differs from `store_id`. The first start takes one more write and one reconnection. If a voter is bootstrapped again after a minority has accepted the ID, that minority must be bootstrapped again too.
- **Tests.** `TestSecondBootstrapOfAllMembersChangesStoreID`, `TestCopyOfOnlyMembersBootstrapChangesStoreID` and `TestNewStoreStartsDespiteCrashes` in `internal/member`, and `TestBootstrapAcceptsOnlyStoreDerivedFromItsNonce` in `internal/member/recovery/rejoin`.
