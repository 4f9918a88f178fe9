# The runbook chose between two data directories by their tokens

- **Found by:** a model reading the runbook. It was not reproduced.
- **Symptom:** After a warning of `backup --data-dir`, the advice was to restore the later of two tokens. That can discard acknowledged commits.
- **Cause:** Such a backup includes uncommitted entries, and a deposed leader's log can be the longer one.
- **Fix:** The command always logs the last term and index. The runbook and the warning compare those, as an election does.
- **Cost:** One more line on standard error.
- **Test:** `TestBackupOfDataDirectoryReportsLogEnd`.
