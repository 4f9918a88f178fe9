# `cert deny` succeeds in the store of a mistakenly bootstrapped sole voter

- **Found by:** a model as tester.
- **Symptom:** kv1 is bootstrapped alone by mistake while kv2 and kv3 are down. `cert deny`, with the file of all three, reports that the nodes learn the denial from the store. Once kv2 and kv3 return, they accept the certificate.
- **Cause:** `Client.buildCondition` sends `NeedsSeveralVoters` with [policy requests and backups](job-end-reaches-stray-sole-voter.md), but not with `DenyRequest`.
- **Fix:** `cert deny` skips such a store when it looks for the leader, and sends the condition. The denial after `member remove` or `member replace` stays in the store of that change.
- **Cost:** with a file that lists further voters, a new store of one voter takes no denial until the first `member add`. The command waits for its timeout, and says that it has updated only the file.
- **Test:** the scenario `cert-deny-reaches-stray-sole-voter`.
