# `cert deny` on a full disk left an invalid cluster file

- **Found by:** a model testing the operator's tools.
- **Symptom:** The file ended in half a table, and every later command failed until it was edited.
- **Cause:** Denials were appended in place.
- **Fix:** All edits of the cluster file replace it atomically, in one function. That locks the directory, because two concurrent appends had lost nothing.
- **Tests:** `TestDenialsReplaceTheFileAndLoseNoConcurrentOne`.
