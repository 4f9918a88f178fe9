# A failed command died of SIGPIPE

- **Found by:** a model testing release 0.9.0.
- **Symptom:** `fence --json` into a closed pipe ended with 141, although its writes were applied.
- **Cause:** only the output of a success caught SIGPIPE.
- **Fix:** the JSON of a failure and the error message catch it too.
- **Test:** `TestClosedPipeKeepsExitStatus` in test/e2e.
