# An old disk of a single voter started a second history

- **Found by** a model that reproduced a known issue on real processes.
- **Symptom.** A store grew to three voters. The first machine booted from an older image, with its old cluster file, and acknowledged a write under a used token.
- **Cause.** A single voter without a witness resumed once the members that it knew had answered, and it knew none.
- **Fix.** That disk is indistinguishable from a single-member store after a reboot, so both now wait for `member force-recover`. `rootcast dev` runs it itself.
- **Rejected.** Resuming automatically under a new ID reuses no token, but lets a second store accept writes beside the real one.
- **Cost.** A store of one voter needs one command after each reboot, which invalidates its tokens and makes its learners copy the store again.
- **Tests.** `TestOldDiskAndClusterFileOfSoleVoterStartNoSecondHistory` in `internal/member`, and `TestSingleMemberKeepsDataAfterReboot` in `internal/cli/devcluster`.
