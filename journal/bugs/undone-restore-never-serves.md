# The documents omitted a step of undoing a restore

- **Found by:** a model testing the operator's tools.
- **Symptom:** After the old data directories were moved back, all members stayed `recovering`.
- **Cause:** The restore had overwritten the witnesses, so every disk counted as rolled back. That refusal must stay: nothing shows that the directories are the old store's latest copies.
- **Fix:** The runbook now has the missing `member force-recover`. The code is unchanged.
- **Cost:** The old store's tokens do not become valid again.
- **Test:** `TestUndoRestore`.
