# `import` accepted repeated and differently spelled fields

- **Found by:** a model comparing the code with the documentation of encoding/json.
- **Symptom:** `{"key":"t/a","Key":"t/b","value":"2"}` wrote `t/b`.
- **Cause:** decoding into a struct ignores case, and keeps the last of repeated names.
- **Fix:** the fields are decoded one by one, each at most once.
- **Test:** `TestParseRecordNamesTheCause` in internal/cli.
