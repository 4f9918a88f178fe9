# After a bootstrap, a broker with the new file kept committing to omitted members

- **Found by:** a model testing recovery and restores.
- **Symptom:** Two hung members were omitted from a second bootstrap, and resumed. Both stores acknowledged commits.
- **Cause:** A bootstrapped store stopped no member, and a broker with a healthy parent never dialed the members that only its file listed.
- **Fix:** A bootstrapped store of several voters that has served stops the members that dial it, as a restored one does. A member's child whose file is newer than its roster probes the file's members for a successor. See [replacing a store by a bootstrap](../bootstrap-replacement.md).
- **Cost:** One handshake in 5 s for each child of a member, while its newer file differs from the roster.
- **Tests:** `TestBootstrappedStoreStopsOmittedMembers` and `TestBrokerLeavesHealthyParentForSuccessorOnMembersOfItsFile`.
