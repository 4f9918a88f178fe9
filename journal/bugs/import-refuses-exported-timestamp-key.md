# `import` refuses a store's own export if a key ends in a padded timestamp

- **Found by:** a model testing the clients of release 0.10.0.
- **Symptom:** A key whose last component is the time in microseconds, in 20 digits, stops the import with status 2. No flag overrides that. Release 0.9.0 imports it.
- **Cause:** `limitToOrderedKeys` (internal/cli/import.go:118) takes every such name for a sequential key. A store's version starts at the time of its creation, and so is below a later timestamp.
- **Fix:** no sequential key is written before the version that names it. So `export` adds the field `version` to a key whose number is above that of its last write, and `import` takes such a key for an ordinary one. Release 0.9.0 ignores that field.
- **Cost and limits:** a record without it, as from release 0.9.0, cannot be told from [a newer store's log](imported-log-hides-new-events.md). Nor can a timestamp from before the source store's creation. An older store still refuses those, and the message says to add `"version":0`.
- **Test:** `TestImportRefusesLaterSequentialKey` in internal/cli, and the scenario of this name.
