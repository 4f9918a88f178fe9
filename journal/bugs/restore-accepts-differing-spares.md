# A restore accepted members whose files differ in their spares

- **Found by:** a model reading release 0.9.0.
- **Symptom:** the members would start with different memberships, in which one is a spare or only a learner.
- **Cause:** the request compared only the votes.
- **Fix:** it also lists the spares, unless a member runs release 0.9.0.
- **Test:** `TestRestoreRefusesOtherSpares`.
- **Cost:** none.
