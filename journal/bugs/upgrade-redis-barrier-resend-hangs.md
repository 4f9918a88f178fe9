# A resent ID hung below feature level 3

**Found by** a model testing rolling upgrades.

**How it showed.** With one member on 0.3.0, a resent `ROOTCAST.BARRIER ... ID` opened a new round and timed out, although its peer was released.

**Cause.** Below level 3, and through a node of 0.3.0, an arrival loses its ticket. The gateway accepted the ID regardless.

**Fix.** The first attempt is refused, with an error that names the cause. Refusing only after a round without tickets was rejected: it either lasts
beyond the upgrade, or misses a resend that spans its end. The runbook now upgrades members, then parents, then children, so a gateway that knows `ID` can record it.
In another order, a broker can still move to a parent of 0.3.0 during an accepted wait, and that call's ticket is then lost.

**Cost.** `ID` is unavailable while 0.3.0 is on the path.

**Test.** `TestBarrierIDIsHonoredOrRefusedDuringUpgrade`, with 0.3.0 as `-previous-binary`.
