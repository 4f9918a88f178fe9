# A resent barrier without ID counted in the next round

**Found by** a model reproducing a documented limit.

**How it showed.** A broker was killed between a round's completion and the reply. The client's resend released its peer from the next round.

**Cause.** The resend has the same bytes as the next call. See [barrier-holds.md](../barrier-holds.md#redis).

**Fix.** Clients resend on another connection. So each connection keeps the position of its last outcome for a name and rank, and a call without
an ID asks whether its rank counted after that. If so, it is refused. It cannot be given that round's token, since it may belong to a new job.

The first version refused after any round of the rank, and failed `TestAbandonedArrivalAffectsNoLaterJob`. From level 4 a record now says whether
its round had a provisional hold, and other rounds are ignored. A parent of 0.3.0 cannot be asked. Its reply shows that the name has an outcome only
until the store's count of rounds passes a multiple of 1,024, so that path, which the runbook's order avoids, can still miss a resend.

**Cost.** A program that reuses a name on another connection needs `ID`. Lookups without an ID no longer merge: each rank sends one to a member.

**Test.** `TestRedisBarrierIsResentAfterBrokerRestart`, `TestCallWithoutTicketFindsOnlyUnreceivedOutcomesOfItsRank`, `TestCallWithoutTicketIgnoresRoundsOfResumableCalls`.
