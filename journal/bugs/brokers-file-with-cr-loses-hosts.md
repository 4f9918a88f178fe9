# `init` drops the hosts after a comment if the lines of `--brokers-file` end in CR

- **Found by:** a model testing the clients of release 0.10.0.
- **Symptom:** `init` succeeds, and the cluster file lacks those hosts.
- **Cause:** The file is split only at LF, so a comment extends to its end (internal/node/config/hosts.go:25).
- **Fix:** a single CR also ends a line, in host lists and in Slurm's topology files. `txn`, `import`, the cluster file and credentials already refuse such input.
- **Cost:** none.
- **Test:** `TestHostListAcceptsEachLineEnding` and the case "CR" of the topology test in internal/node/config, and the scenario of this name.
