# A commit that replaced a directory exceeded a quota that it fit

- **Found by:** a model testing quotas.
- **Symptom:** a transaction that deleted a prefix and wrote less than it had held got `ErrQuotaExceeded`.
- **Cause:** the plan gave no credit for prefix deletions, whose size is unknown until the tree is rebuilt.
- **Fix:** from feature level 5, a plan that would be refused measures its deleted prefixes, and is checked again with its exact growth.
- **Cost:** a rebuild of the tree for such a commit, which a refusal needed already.
- **Tests:** `TestCommitThatReplacesADirectoryGetsCredit`, `TestQuotasAgreeWithModelWhateverTheBatching`.
