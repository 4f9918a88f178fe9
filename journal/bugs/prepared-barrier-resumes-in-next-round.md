# A prepared barrier counted again in the next round

**Found by** a model testing barriers.

**How it showed.** A round of the name was deleted between `PrepareBarrier` and `Barrier`. The rank counted and crashed, and its successor joined the next round.

**Cause.** `Barrier` had moved the ticket to a later round than the saved one, and a resumption searched only the first outcome after its position.

**Fix.** It searches every later outcome of the name for the ticket.

**Cost.** The index of [resent IDs](barrier-id-resend-joins-later-round.md).

**Test.** `TestResumedCallIsFoundAfterItsSavedRound`.
