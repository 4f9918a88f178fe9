# A restore with `--stopped` cannot read a pipe

- **Found by:** a model as tester.
- **Symptom.** `zstdcat FILE | rootcast restore /dev/stdin --stopped kv3` exits with 2, and calls a valid backup `not a Rootcast backup`. Release 0.9.0 restores it.
- **Cause.** The command verifies the checksums before it denies a machine, and then opens the path again. The first pass has emptied the pipe.
- **Test:** the scenario of this name.
- **Fix.** The command opens the path once and rewinds it. The first pass copies a pipe to an unlinked temporary file, so a corrupt backup still denies nobody.
- **Cost.** With `--stopped`, a pipe needs room for the backup in `$TMPDIR`.
