# A trial restore on a removed voter stopped a member that had missed the removal

- **Found by:** a model testing restores on real processes.
- **Symptom:** A voter was removed while another member was down, and then served a trial restore at its old address. The returning member marked its intact disk as damaged. With one more voter down, the store elected no leader.
- **Cause:** A member stops when one of its voters serves a restored store, and it judged that by its outdated membership. Nothing undid the mark when it learned of the removal.
- **Fix:** The member remembers which voters reported the replacement. Once a committed membership has none of their names, it clears the mark and resumes. It does not if its disk was already damaged, if the other store lists its name, or if another process has since recovered under its Raft ID.
- **Rejected:** Waiting for a current member before stopping, which lets omitted members serve a replaced store.
- **Cost:** None. The member still stops until it reaches a current member.
- **Not covered:** A restart lost the reporters until [a later fix](stopped-member-restarts-before-removal.md). The model checker does not cover the revocation.
- **Tests:** `TestTrialRestoreOnRemovedVoterDoesNotStopMember` and `TestFenceIsRevokedOnlyIfAllReportersWereRemoved`.
