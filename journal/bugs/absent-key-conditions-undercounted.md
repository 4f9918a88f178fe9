# A condition on an absent key cost 20 times its estimate

- **Found by:** a model reading the cost of commands. A benchmark then measured 60 µs for one condition, which counted as 3.
- **Cause.** "Unchanged since" on an absent key hashes the key's prefix for each length that a newer prefix deletion had: up to 1,024.
- **Fix.** Each hashed prefix counts as a scanned key, 51 µs in all, so builds, checkpoints and the backlog limits of level 8 see the work.
  A version below the horizon fails before any is hashed. So the count does not depend on evicted records, which a restarted member lacks.
- **Still open.** The records hold only hashes, so the work itself remains. One commit with 32 MiB of such conditions holds the members for about 2 s, by calculation, before its user's next one is refused.
- **Test.** `TestConditionOnAbsentKeyCountsHashedPrefixes` in statemachine.
