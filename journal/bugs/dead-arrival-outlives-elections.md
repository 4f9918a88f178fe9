# Each election extended a dead broker's arrival

**Found by** a model testing barriers.

**How it showed.** After two transfers of leadership on an idle store, a rank was released alone 21 s after its peer and that peer's broker were killed.

**Cause.** An election loses the time since the last entry, and an idle leader wrote none before the hold's deadline.

**Fix.** While a rank waits, the leader writes an entry each second. That still loses 1 s for each election, so from level 4 a hold
completes no round after an election until its broker has sent it again. See [the outage](outage-drops-barrier-withdrawal.md).

**Cost.** Up to one empty entry a second on an idle store while a rank waits.

**Test.** `TestIdleLeaderLogsTimeWhileRankWaits`, `TestOnlyResentHoldCompletesRoundAfterInterruption`.
