# A queued commit of 32 KiB to 4 MiB lost its body

The promise audit's `TestPromisesHoldDuringOperations` got `malformed encoding` for 33 commits of about 40 KB. No release had the bug.

**Cause.** After a refusal as overloaded, a broker queues a user's commits for [reservations](../fair-share.md). It copied only small bodies, on the assumption that a large one owns its frame.
That holds above 4 MiB, and for a restricted user. The other bodies pointed into the connection's read buffer, which later input overwrote. If the result had still parsed, wrong bytes would have been committed.

**Fix.** The queue copies every body that can alias the buffer. `TestCommitKeepsItsBodyUntilItsReservation` covers the three sizes.

The checks of rates had used restricted users, or small commits.
