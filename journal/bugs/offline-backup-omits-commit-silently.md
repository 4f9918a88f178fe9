# `backup --data-dir` omitted an acknowledged commit without a warning

- **Found by:** a model testing recoveries with real processes.
- **Symptom:** The directory had a damaged salt in its last frame, or was an older copy beside a current witness, or had a damaged frame and had been opened by its member since.
- **Cause:** Only the salt identified a dropped frame, the command read no witness, and a start overwrote the frame.
- **Fix:** The previous digest identifies the frame too. A start records it. The command compares the witness at the default paths, or at `--witness-dir`.
- **Tests:** `TestBackupOfDataDirectoryReportsDamagedLastFrame`, `TestBackupOfDataDirectoryComparesWitness`.
