# `cert issue` accepted a foreign `ca.key` while `admin` was denied

- **Found by:** a model reading the code.
- **Symptom:** `cert issue --renew` replaced the nodes' files by ones that the running cluster refuses.
- **Cause:** The check loaded the administrator's file with the denials applied, and was skipped if that failed.
- **Fix:** It loads the file without the denials.
- **Cost:** None.
- **Tests:** `TestCertIssueRefusesOtherAuthorityWhileAdminIsDenied`.
