# After an import, new sequential keys sorted first

- **Found by:** a model testing release 0.9.0.
- **Symptom:** a follower never got the events that were written after the import.
- **Cause:** a sequential key is named after the store's version, and the source store's versions were higher.
- **Fix:** `import` refuses a key of that form above the store's latest version, and names the remedy. Naming new keys after the prefix's last key was rejected: locks and trimming rely on the key being the version.
- **Test:** `TestImportRefusesLaterSequentialKey` in internal/cli.
