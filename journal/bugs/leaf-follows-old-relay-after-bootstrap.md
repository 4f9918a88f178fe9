# A leaf with the file of a second bootstrap keeps committing to the omitted members

- **Found by:** a model as tester, from a lead of release 0.10.0.
- **Trigger.** Three other members are bootstrapped while the old ones run, against the runbook's advice. A leaf gets the new cluster file, and its relay does not.
- **Symptom.** For that case, backup.md says that a broker leaves the omitted members within seconds once it has the new file. But 20 s after its reload, the leaf acknowledged a put in the old store. The put was lost when the relay got the file.
- **Cause.** `Upstream.probeFileMember` probes no member of the newer file while the parent is a relay.
- **Fix:** a leaf below a relay probes too.
- **Cost:** a handshake with a member about every 5 s from each leaf whose file is newer than the roster and differs from it. Among 12,000 leaves, the interval grows by 12 s with each pass, to about 4 minutes.
- **Tests:** the scenario of this name.
