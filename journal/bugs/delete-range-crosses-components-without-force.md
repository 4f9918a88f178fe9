# `delete-range job job/5/` passed the guard of `--force`

- **Found by:** a model testing release 0.9.0.
- **Symptom:** it deleted `job-archive/1/result`.
- **Cause:** the guard did not require a slash in the range's start.
- **Fix:** it does.
- **Cost and limits:** A range within one first component still needs no `--force`, because that is how a log is trimmed.
- **Test:** `TestParseTxnRejectsAmbiguousLines` in internal/cli.
