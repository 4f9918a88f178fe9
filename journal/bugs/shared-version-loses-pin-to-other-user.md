# A pin of two users counted as the first user's

- **Found by:** a model as tester of release 0.10.0. Release 0.9.0 has it too.
- **Trigger.** Two users on one broker open a handle of the same version within a second. The first one's other pins then exceed the members' limit.
- **Symptom.** The second user's only handle gets `ErrSnapshotExpired`.
- **Cause.** `fetch.Nodes.Pin` reuses a renewal for a second, whichever user asks. Both clients renew every 5 s, so no request of the second user reaches the member, which evicts the pin as the first user's.
- **Fix.** A request that holds a pin reuses only its own user's renewal. Exact reads still reuse any.
- **Cost.** A round trip for each handle or renewal that follows another user's of the same version.
- **Test.** `TestPinOfAnotherUserReachesTheMember`, and the scenario `shared-version-loses-pin-to-other-user`.
