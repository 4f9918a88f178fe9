# Two comparisons of histories miss a conflict that the log no longer holds

- **Found by:** a model, by reading and in a simulated cluster.
- **Symptom.** A member holds commits that the leader's history lacks. If the leader's checkpoint did not fit beside its state, the member replaced the last copy with it. If the store did halt, `force-recover` accepted beside that member.
- **Cause.** The first comparison read the timelines from the imported state, which was dropped. The second compared only terms, and took a compacted index for agreement.
- **Fix.** The receiver reads the header and the timelines as their records arrive. A member's status has its applied index and its timeline, which the forced voter compares with its own.
- **Test.** `TestMemberWithLostCommitHaltsOtherHistory`, in both cases with a checkpoint.
- **Cost.** Two fields in `status --json`.
