# A backup comes from a voter that was bootstrapped alone

- **Found by:** a model as tester.
- **Symptom.** kv3 is bootstrapped alone by mistake, and kv1 and kv2 answer no connection. `backup`, with the file of all three, exits with 0 and writes kv3's empty store.
- **Cause.** `Client.OpenBackup` needs a stamp before it can send `NeedsSeveralVoters`. It ignores that `learnRoster` has spent its timeout on the dial of kv1, and sends the next requests without the condition.
- **Fix.** Without a stamp, the client asks each member for one just before it lets that member send as the leader, and skips the member if it does not answer. It no longer saves the roster of an unexpected sole voter.
- **Cost.** One more request to each member, only if no follower sent the backup in the first round.
- **Test:** the scenario of this name.
