# Members with different initial lists formed one store

- **Found by** a model that tested set-up mistakes known from other systems.
- **Symptom.** One member was bootstrapped while the file listed three members, and the others with five. Two of five acknowledged a commit, and the other three reused its token.
- **Cause.** Each bootstrap wrote its own list as version 0, and a provisional member compared only the store ID and the term.
- **Fix.** A provisional disk carries a hash of its initial state (`store_id`, limits, feature level) and member list. Only an equal hash confirms it, and a mismatch is logged as an error.
- **Cost.** All members must be bootstrapped by one release. Disks that 0.4.0 or earlier bootstrapped have no hash, and their lists are still not compared.
- **Test.** `TestUnequalBootstrapsFormNoStore` in `internal/member`.
