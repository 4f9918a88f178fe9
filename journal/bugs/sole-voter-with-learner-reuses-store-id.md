# A copy of an unused bootstrap reused the store ID

- **Found by:** a model testing bootstraps.
- **Symptom:** A single voter with an empty learner started from a copy of its bootstrap, and gave a second commit the token of the first. Three voters that all started from such copies did the same.
- **Cause:** The ID came from nonces on the provisional disks. Only a member without any peer drew its nonce at the start.
- **Fix:** Every voter draws its nonce when it opens a provisional disk, reports it in its answers, and writes it with the derived ID. A crash during the first start can then leave members with different IDs, which [the next fix](repeated-bootstrap-blocks-first-start.md) resolves.
- **Cost:** A voter that crashes during the first start may have to recover from the others, at the cost of one election. No format changes.
- **Tests:** `TestCopiesOfUnusedBootstrapsChangeStoreID` and `TestBootstrapAcceptsOnlyStoreDerivedFromItsNonce`.
