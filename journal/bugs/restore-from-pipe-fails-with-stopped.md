# A restore with `--stopped` cannot read a pipe

- **Found by:** a model as tester.
- **Symptom.** `zstdcat FILE | rootcast restore /dev/stdin --stopped kv3` exits with 2, and calls a valid backup `not a Rootcast backup`. Release 0.9.0 restores it.
- **Cause.** The command verifies the checksums before it denies a machine, and then opens the path again. The first pass has emptied the pipe.
- **Test:** the scenario of this name.
