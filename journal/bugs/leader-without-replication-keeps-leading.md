# A leader whose heartbeats arrived and whose entries did not kept leading

**Found by** a model testing network faults.

**Symptom.** After the MTU of the leader's switch port fell, every write had an unknown outcome, and `status` showed a leader and two followers.

**Cause.** Heartbeats have their own connection, and they alone kept the leader in office.

**Fix.** There are two rules, because either end may be the only one with evidence.

- A leader that has committed nothing for 3 s steps down if its bulk links to a majority have failed and carried nothing since. It does not campaign for another 3 s.
- A member ignores the Raft messages of a peer to which its bulk link has been down for 3 s while its control link was up.

The first rule alone did not fix the case: the forwarded commits never reached the leader, so it had nothing to commit. The second alone misses a path
that passes a TLS handshake and then stalls at each large append.

A model testing this fix found that it stopped Latest reads when one of three members was down: the leader resigned, and nobody could replace it.
Both rules now need a majority without the suspect, and a member's resignations back off. `TestLeaderConfirmsReadsWhileNoOtherMajorityExists` checks that.

Not covered: a path that passes handshakes and all of the leader's appends, and loses only large forwarded commits.

**Tests.** `TestLeaderThatCannotReplicateStepsDown`, `TestFollowersReplaceLeaderThatNoCommitReaches` (internal/member). Each fails without its rule.

**Cost.** A follower that cannot open a bulk connection to the leader stops acknowledging its entries, as long as the follower reaches another majority.
