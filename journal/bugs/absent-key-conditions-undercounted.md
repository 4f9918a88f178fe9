# A condition on an absent key cost 20 times its estimate

- **Found by:** a model reading the cost of commands. A benchmark then measured 60 µs for one condition, which counted as 3.
- **Cause.** "Unchanged since" on an absent key hashes the key's prefix for each length that a newer prefix deletion had: up to 1,024.
- **Fix.** Each hashed prefix counts as a scanned key, 51 µs in all, so builds, checkpoints and the backlog limits of level 8 see the work.
  A version below the horizon fails before any is hashed. So the count does not depend on evicted records, which a restarted member lacks.
- **A limit.** The records hold only hashes, so the work itself remains, and one commit with 32 MiB of such conditions delayed another user's put by 1.5 s.
  From level 8 on, a commit that hashes more than 2²³ prefixes fails with `ErrTooLarge`, and that delay was 0.5 s. Conditions whose keys have less than about 8 MB together never reach the limit.
- **Tests.** `TestConditionOnAbsentKeyCountsHashedPrefixes` and `TestHashedPrefixesOfOneCommitAreLimitedFromLevelIntegrity` in statemachine.
