# Another user's large copies starved a range deletion

- **Found by:** a model testing isolation between users.
- **Symptom:** Beside 100 callers of large copies, one range deletion of 30,000 keys failed with `ErrOverloaded` after 10 s.
- **Cause:** Each covering prefix counted as a moved key, so the deletion needed the allowance. The first retry took each opening of that.
- **Fix:** From feature level 8, covering prefixes are outside the allowance. A user that owes nothing may also pass it, up to a total debt of 5 s, so users take turns.
- **Cost:** Several users can start 1.25 s of large moves at once. Once that debt is reached, as with five users of the largest moves, retries race again.
- **Test:** `TestUsersTakeTurnsAtTheRangeAllowance`.
