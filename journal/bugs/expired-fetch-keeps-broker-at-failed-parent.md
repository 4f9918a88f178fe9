# A broker stays with a parent that refuses renewals, once a failed fetch's version has expired

- **Found by:** a model that read the [path checks](../path-checks.md). Another reproduced it with simulated members.
- **Trigger:** a fetch of tree nodes and the renewals both fail through the parent, and no alternative passes until that fetch's version has expired.
- **Symptom:** the broker stays for as long as renewals keep failing, although another parent works. Its clients would lose their leases.
- **Cause:** each alternative had to deliver the first fetch that had failed, which none could any more.
- **Fix:** such a refusal ends the repetition of that fetch. The next one that fails replaces it.
- **Test:** `TestExpiredFetchDoesNotKeepBrokerAtFailedParent`.
- **Cost:** none known. A parent that loses only large replies then passes its check, until a fetch fails again.
