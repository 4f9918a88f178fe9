# `init` drops the hosts after a comment if the lines of `--brokers-file` end in CR

- **Found by:** a model testing the clients of release 0.10.0.
- **Symptom:** `init` succeeds, and the cluster file lacks those hosts.
- **Cause:** The file is split only at LF, so a comment extends to its end (internal/node/config/hosts.go:25).
- **State:** open.
- **Test:** the scenario of this name, which is expected to fail.
