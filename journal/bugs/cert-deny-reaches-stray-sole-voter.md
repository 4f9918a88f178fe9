# `cert deny` succeeds in the store of a mistakenly bootstrapped sole voter

- **Found by:** a model as tester.
- **Symptom:** kv1 is bootstrapped alone by mistake while kv2 and kv3 are down. `cert deny`, with the file of all three, reports that the nodes learn the denial from the store. Once kv2 and kv3 return, they accept the certificate.
- **Cause:** `Client.buildCondition` sends `NeedsSeveralVoters` with [policy requests and backups](job-end-reaches-stray-sole-voter.md), but not with `DenyRequest`.
- **Test:** the scenario `cert-deny-reaches-stray-sole-voter`.
