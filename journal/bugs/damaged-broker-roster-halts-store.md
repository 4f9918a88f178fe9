# One flipped bit in a broker's roster file halted the store

- **Found by:** a model testing the fixes of recovery, before their release.
- **Symptom:** A broker restarted with a higher membership version in its file, and every member halted.
- **Cause:** That version had become evidence, and the file had no checksum.
- **Fix:** The file ends with a CRC-32, and is ignored unless that matches. One without a checksum, as from release 0.9.0, gives members and denials, but no version and no minimum generation.
- **Tests:** `TestNoFlippedBitBecomesEvidence`.
