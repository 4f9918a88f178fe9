# A CA rotation stopped halfway while `admin` was denied

- **Found by:** a model testing the runbook.
- **Symptom:** `rotate-ca reissue` replaced `ca.key` and then failed, as did `cert issue admin`.
- **Cause:** [an earlier fix](denied-admin-skips-authority-check.md) checks `ca.key` against a denied `admin.pem` too, but a rotation does not update denied files.
- **Fix:** while `admin` is denied, the check uses the first node's file that is not.
- **Test:** `TestAuthorityRotatesWhileAdminIsDenied`.
