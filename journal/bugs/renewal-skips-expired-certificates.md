# `cert issue --renew` left expired credentials

- **Found by** a model testing certificates that it had signed with a past expiry. The command exited with 0, and skipped the scheduler and a once-denied node, or wrote files that an expired CA made useless.
- **Cause.** The issuer read identities and generations with the loader that checks the validity period, and took its error for an absent file.
- **Fix.** The issuer checks only the signature. It replaces expired certificates, refuses to sign with an expired CA, and prints the CA's expiry after a renewal. `rotate-ca` works with an expired CA.
- **Cost and limits.** None.
- **Test.** `TestExpiredCredentialsAreReplaced` in internal/node/config.
