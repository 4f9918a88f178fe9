# `job end` succeeds in the store of a mistakenly bootstrapped sole voter

- **Found by:** a model as tester, from a lead of release 0.10.0.
- **Trigger.** kv1 loses its disk, and is bootstrapped with the live credentials and a file that lists only itself. kv2, kv3 and the brokers go on serving.
- **Symptom.** `job end`, with the file of all three members, exits with 0 and prints a token of kv1's store. The job's keys and grant stay in the live store.
- **Cause.** `Client.buildCondition` sends only a least generation, which the newer store meets. Unlike a broker, the client does not require that store to have most of the members that it knows.
- **Fix.** The live voters dial kv1. While most voters of another store list it, a bootstrapped sole voter refuses backups and all requests to the leader, so the client turns to the next member.
- **Second fix,** for a stray voter that the live ones cannot reach. A client whose cluster file lists several voters sends `NeedsSeveralVoters` with policy requests and backups, and a store that was bootstrapped with one voter and never changed refuses those.
  Release 0.9.0 cannot decode that condition, so a client's first request lacks it. That one is a read, whose reply the client discards if the stamp is of such a store.
- **Rejected.** Requiring most of the file's members for every request: a sole voter's file lists its new peers before the store has them.
- **Test:** the scenario of this name, `TestSoleVoterBesideRunningStoreExecutesNoRequest`, and `TestSoleBootstrapExecutesNoCommandForSeveralVoters`.
- **Cost.** An intended bootstrap of one voter takes no such request until the old majority is stopped or denied. Nor does it from a file that lists further voters, until the first `member add`.
- **Limit.** The `member` commands still reach a stray voter that the live ones cannot, since they are how a sole voter grows.
