# `import` refuses a store's own export if a key ends in a padded timestamp

- **Found by:** a model testing the clients of release 0.10.0.
- **Symptom:** A key whose last component is the time in microseconds, in 20 digits, stops the import with status 2. No flag overrides that. Release 0.9.0 imports it.
- **Cause:** `limitToOrderedKeys` (internal/cli/import.go:118) takes every such name for a sequential key. A store's version starts at the time of its creation, and so is below a later timestamp.
- **State:** open.
- **Test:** the scenario of this name, which is expected to fail.
