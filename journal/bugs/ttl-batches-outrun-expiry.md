# Large commits of keys with a TTL outran the paced expiry

- **Found by:** a model testing leases under load.
- **Symptom:** At 40,000 such keys a second in commits of 20,000, with members 2 ms apart, a lease ended 15 s late after 15 s. Release 0.8.0 ended it 0.1 s late.
- **Cause:** An entry expires as many due keys as it adds, but only in one commit, which holds 2,048. The leader's pacing removed about 20,000 more a second.
- **Fix:** The entry uses its whole credit, in several commits. The work stays proportional to the entry's own.
- **Tests:** the scenario `ttl-batches-outrun-expiry`, and `TestPutsWithATTLDoNotOutrunTheExpiry`, whose entries were exactly at the cap.
