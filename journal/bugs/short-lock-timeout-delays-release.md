# A short `lock --timeout` also limits the release

- **Found by:** a model testing release 0.9.0. File positions are of that release.
- **Trigger:** an ordinary fault. The program of `lock --timeout 500ms` ends during a broker restart of 1.5 s.
- **Symptom:** "lease was not revoked, and will expire". The next holder waits 15 to 17 s.
- **Cause:** internal/cli/leaserun.go:72 passes the wait's timeout to `revokeProgramLease`.
- **Fix:** after a program has run, the revocation gets at least 10 s. After a failed wait it gets at least 2 s.
- **Cost:** in an outage the command exits that much later.
- **Test:** the scenario of this name.
