# `job end` succeeds in the store of a mistakenly bootstrapped sole voter

- **Found by:** a model as tester, from a lead of release 0.10.0.
- **Trigger.** kv1 loses its disk, and is bootstrapped with the live credentials and a file that lists only itself. kv2, kv3 and the brokers go on serving.
- **Symptom.** `job end`, with the file of all three members, exits with 0 and prints a token of kv1's store. The job's keys and grant stay in the live store.
- **Cause.** `Client.buildCondition` sends only a least generation, which the newer store meets. Unlike a broker, the client does not require that store to have most of the members that it knows.
- **Fix.** The live voters dial kv1. While most voters of another store list it, a bootstrapped sole voter refuses backups and all requests to the leader, so the client turns to the next member.
- **Rejected.** Requiring most of the file's members: a sole voter's file lists its new peers before the store has them.
- **Test:** the scenario of this name, and `TestSoleVoterBesideRunningStoreExecutesNoRequest`.
- **Cost.** An intended bootstrap of one voter takes no such request until the old majority is stopped or denied. A stray voter that the live ones cannot reach still executes them.
