# An empty member created its store in a bare mount point

- **Found by:** a model as tester, from a lead of release 0.10.0.
- **Symptom:** a member's empty volume was lazily unmounted while it awaited its peers. It recovered into the directory below, and logged nothing.
- **Cause:** only the opening of the directory checked the volume, and an empty one is opened once.
- **Fix:** each creation of a store checks it too: a recovery's, and a restore's.
- **Test:** the scenario of this name. It does not cover a restore.
- **Cost:** none.
