# New checkpoints kept a missing or damaged file

- **Found by:** a model testing disk faults in release 0.9.0.
- **Symptom:** One checkpoint file was deleted on each running member, at different times. All wrote further checkpoints without an error, and none served after a clean restart.
- **Cause:** A checkpoint kept the files of an unchanged range because the manifest listed them. Nothing read them before a restart.
- **Fix:** After each checkpoint, and every 10 s, a member checks the size of every file, and verifies 512 MiB or 16 MiB of them in turn.
  Damage starts a checkpoint at once, also in an idle store, which rewrites only that range.
- **Cost:** An idle member reads up to 1.6 MiB/s, past the page cache. A pass over 40 GiB then takes 7 hours, and changed bytes can stay unnoticed for that long.
- **Rejected:** Verifying all kept files in each checkpoint, which would make its cost follow the store's size again, and would miss an idle store.
- **Tests:** `TestIdleMemberRewritesEachDamagedCheckpointFile`.
