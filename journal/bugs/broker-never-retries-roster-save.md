# A broker never repeated a failed save of its roster

- **Found by:** a model testing recovery and restores.
- **Symptom:** Its state directory was full while all members were replaced. After a later restart it found no member.
- **Cause:** The roster counted as applied before it was saved. The rename was not synced either, so a power loss could undo a save.
- **Fix:** The broker repeats the save each second and when it stops, and an administrator's client after each request. A save syncs the directory.
- **Tests:** `TestFailedSaveOfRosterIsRepeated`. No test cuts the power after the rename.
