# Release 0.8.0 takes a directory that 0.9.0 bootstrapped for corruption, and writes to it

- **Found by:** a model testing release 0.9.0. File positions are of that release.
- **Trigger:** plain use. `member bootstrap` of 0.9.0, and then `member run` of 0.8.0, as on a machine with two installations or after a downgrade of the package. It also happens if 0.9.0 has run on the directory, as long as the store has not started.
- **Symptom:** the member keeps running, logs `stored data is corrupt: recovery state: malformed encoding`, and changes a log segment.
- **Cause:** `createStore` (internal/member/datadir/write.go:46) writes a recovery state with a generation, which 0.8.0 cannot parse, under a manifest format that 0.8.0 accepts. Only `inspectStore` and `persistOutput` call `excludeEarlierReleases`.
- **Fix:** a directory gets the manifest's version of its generation and feature level when it is created, also after a restore or a discarded log.
  Release 0.9.0 had the same fault with level 8: it refused the directory only after it had rewritten the identity. So that level has manifest version 5.
- **Test:** `TestBootstrappedDirectoryExcludesEarlierReleases` in member, and the scenario of this name.
