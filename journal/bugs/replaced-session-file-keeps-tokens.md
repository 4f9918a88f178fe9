# A replaced session file kept the unsaved tokens

- **Found by:** a model testing release 0.10.0.
- **Symptom:** an older empty file was renamed to a session file, whose `FILE.unsaved` had a token of an earlier store. Commands then failed with "wrong store".
- **Cause:** `predatesUnsavedTokens` compares modification times, and so takes the file for one whose first save failed.
- **Fix:** none. The change time would detect a replacement, but `chmod` would then discard the tokens.
- **Test:** the scenario of this name.
