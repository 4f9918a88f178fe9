# A copied or imported lock is held forever

- **Found by:** a model testing release 0.9.0. File positions are of that release.
- **Trigger:** plain use. `copy job/1/ job/2/`, or `export` and `import`, while a lock under the prefix is held or awaited.
- **Symptom:** the contender's key is permanent. `lock --timeout 12s` exits with 75, after the 8 s lease would have expired. Without `--timeout` it would wait silently. The message names no blocking key.
- **Cause:** internal/cli/export.go:65 omits only an allgather's keys. internal/state/txn/move.go:65 copies a leased key without its lease. internal/client/clientcore/lock.go:47 takes any key of 20 digits as a contender.
- **Fix:** a lock's key has a marked value. Exports omit it. From feature level 8 a copy skips it, and a move only deletes it. See [abandoned-contenders.md](../abandoned-contenders.md).
- **Cost:** 32 bytes for each contender. The keys of 0.9.0 clients have no marker, and are still copied.
- **Test:** `TestTransfersOmitKeysOfLocks`, and the scenario of this name.
