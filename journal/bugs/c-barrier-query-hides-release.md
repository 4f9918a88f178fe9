# The C client reported a released barrier as timed out

**Found by** a model reading the C client.

**How it showed.** If the query for the missing ranks got no reply, a rank timed out while its peers were released.

**Cause.** The query blocked until the call's deadline, and the arrival's reply stayed unread on the other connection.

**Fix.** Input on the arrival's connection interrupts the query.

**Cost.** None.

**Test.** `test_release_ends_unanswered_query`.
