# One user could fill a member's queue of inspections

- **Found by:** a model reading the frontend. It was not tried on a running store.
- **Symptom:** while one user kept eight inspections queued, every other `job inspect` through that serving loop got `ErrOverloaded`.
- **Cause:** the queue had one bound for all users.
- **Fix:** a restricted user gets no more slots than remain free.
- **Cost:** such a user's fifth concurrent inspection is retried.
- **Test:** `TestOneUserCannotFillTheInspectionQueue`.
