# The manual's `push` copied a symbolic link, and hid failures

- **Found by:** a model following the manual of release 0.9.0.
- **Symptom:** if `cluster.toml` was a link, every node got a dangling one, and failed at its next start. `push` also exited with 0 when every node had failed.
- **Cause:** `tar` lacked `-h`, and `|| echo` replaced each node's status. A failure of the local `tar` was lost in the pipeline.
- **Fix:** `-h`, `pipefail`, and a failing status for each failed node.
- **Cost:** the function needs bash.
- **Test:** `TestPushFollowsLinksAndReportsFailures` runs the manual's text, with a script in place of ssh.
