# A stopped member resumed a replaced store after its reporter was added again

- **Found by:** a model testing restores on real processes.
- **Symptom:** A voter was removed and added again while another member was down. A restore on that voter omitted the member, which stopped, resumed on contact with another omitted member, and returned an old value to a latest read.
- **Cause:** The fix of [the trial restore on a removed voter](trial-restore-on-removed-voter-stops-member.md) recorded reporters by their Raft IDs in an outdated membership. A certificate proves only a name, and the name had a new Raft ID.
- **Fix:** Reporters are recorded by name. The member resumes only if the committed membership has no voter or learner with any of those names.
- **Cost:** If a name served a trial restore and was then added again, a member that it stopped needs an ordinary recovery.
- **Test:** `TestFenceIsRevokedOnlyIfAllReportersWereRemoved`.
