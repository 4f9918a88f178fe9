# A new barrier ID was released by an earlier round

**Found by** a model testing rolling upgrades.

**How it showed.** After one round had passed through a node or client of 0.3.0, each later call of that rank with a new `ID` got that round's
token at once. Its peers timed out.

**Cause.** Such a round records the rank with ticket 0, which matched any ticket. Every call with an ID is looked up, also the first attempt.

**Fix.** A lookup by ID requires its own ticket. Ticket 0 still matches a session's resumed call, whose position names one round.

**Cost.** None.

**Test.** `TestNewCallIDDoesNotMatchCallerWithoutTicket`. No fault run had raised the level; `TestFeatureLevelRisesUnderFaults` now does.
