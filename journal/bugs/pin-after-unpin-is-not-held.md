# A pin that races with a release is not held at the member

- **Found by:** a model reviewing release 0.9.0. It was reproduced with real brokers on the simulated network.
- **Trigger.** A caller gives up while its `Pin` is unanswered, so the broker sends `Unpin` behind it. Another caller pins that version before the reply, or within a second of it.
- **Symptom.** The member has only a released pin until the second caller's renewal. Under pressure it evicts that first, and the open handle gets `ErrSnapshotExpired`.
- **Cause.** The second caller joined the released request, or reused its reply.
- **Fix.** `Unpin` detaches the version's open requests, so nobody joins them, and their replies count as holding nothing.
- **Cost.** One more request in that race.
- **Test.** `TestPinThatFollowsAnUnpinReachesTheMember`.
