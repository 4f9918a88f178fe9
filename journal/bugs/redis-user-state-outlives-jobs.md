# The SCAN cursors of ended jobs filled a leaf

- **Found by:** a model testing the Redis gateway.
- **Symptom:** after 26 jobs of different users that polled with `SCAN`, an idle leaf of an empty store had 138 MiB, and refused large commits until it restarted.
- **Cause:** each user had a table of up to 4,096 cursors, which was neither counted nor ever freed.
- **Fix:** one table for all users, bounded to 7 MiB and charged to the accountant. A user's cursors, session and client are dropped with its last grant.
- **Cost:** when the open cursors of all users pass 5 MiB, the user with the most loses its oldest.
- **Test:** `TestCursorsOfAllUsersAreBoundedAndCharged` in internal/gateway/resp.
