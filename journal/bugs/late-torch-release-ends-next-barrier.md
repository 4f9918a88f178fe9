# A late release ended a later barrier of the PyTorch store

- **Found by:** a model reading the code of release 0.10.0.
- **Symptom:** the last rank stalled between its add and its put. The others saw the count, deleted the key and used it again. The put then released that barrier without the last rank.
- **Cause:** a waiter accepted any release that was put after its own add.
- **Fix:** the release holds the version of the add that completed the count, and a waiter compares its own add with that.
- **Test:** `test_late_release_ends_no_later_barrier`.
