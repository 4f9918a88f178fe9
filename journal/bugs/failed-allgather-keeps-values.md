# The values of a failed allgather stayed for up to 15 s

- **Symptom:** The manual says 0.5 s. With a link delay of 100 ms, calls that timed out after 3 and 8 s left their values for 12 and 11 s.
- **Cause:** Only a withdrawal shortened the values' TTL. An arrival also expires at its call's deadline, and the withdrawal then found no rank.
- **Fix:** The expiry of a round's last rank shortens it too.
- **Kept, and now documented:** A rank that is killed between its put and its arrival leaves its value for 15 s. The store cannot tell it from a slow rank.
- **Test:** `TestValueIsAbandonedWhenLastArrivalExpires`.
