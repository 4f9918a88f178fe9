# Keys that differ in case dropped entries of the cluster file

- **Found by:** a model testing the cluster file.
- **Symptom:** with `[[Denials]]` beside `[[denials]]`, each load kept one at random, and a denied certificate worked again.
- **Cause:** the TOML decoder matches fields in any case, in map order.
- **Fix:** `checkKeyCase` refuses two spellings of one key. Duplicate addresses are now compared in a normal form.
- **Cost:** a file with two spellings of a key must be corrected.
- **Tests:** `TestParseErrorNamesTheCause`.
