# `add -5 3` wrote the key `3`

- **Found by:** a model testing the command line.
- **Symptom:** the command added -5 to the key `3`, and exited with 0. Other commands refuse such a key without `--`.
- **Cause:** `add` hides a negative integer from the flag parser, and then appended it to the arguments, wherever it had stood.
- **Fix:** a placeholder keeps its position. Anywhere but at DELTA it is a usage error. No other command parses its own flags this way.
- **Cost:** the undocumented order `add -1 KEY` is refused too.
- **Test:** `TestClientCommandsRejectBadInputBeforeDialing`.
