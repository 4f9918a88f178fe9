# A member that a trial restore had stopped did not resume after a restart

- **Found by:** a model testing restores on real processes.
- **Symptom:** [A removed voter's trial restore](trial-restore-on-removed-voter-stops-member.md) stopped a member, which restarted before it learned of the removal. With one more voter down, the store elected no leader.
- **Cause:** The mark on the disk was durable, and the names of the reporters were not.
- **Fix:** From feature level 5 they are saved with the mark, and the witness stays valid. The version of the membership is saved too, because after a restart the log may show an older one that lacks a reporter. A rollback, or any recovery under the member's Raft ID, deletes the names.
- **Cost:** One more flag and two fields in the identity. Below level 5, the member still needs an ordinary recovery.
- **Tests:** `TestTrialRestoreOnRemovedVoterDoesNotStopMember` and `TestRestartedMemberRevokesFenceOnlyWithIntactDisk`.
