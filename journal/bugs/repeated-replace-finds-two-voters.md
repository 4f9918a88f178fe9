# A repeated `member replace` was refused without a next step

- **Symptom:** An interrupted replacement leaves the old member as a spare. If another voter then fails, it is promoted again, and the repetition got `both voters`.
- **Fix:** The refusal names `member remove --deny`, which finishes the replacement.
- **Rejected:** Completing it. The store cannot tell that request from a mistyped one, which would remove a healthy voter.
- **Later:** from level 8 it can, because the membership [records the replacement](../replacements.md).
