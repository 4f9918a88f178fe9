# After `get --wait --max-staleness`, a new session file no longer read at Latest

**Found by** a model testing the clients.

**Symptom.** With late announcements, the session's next plain `get` missed an acknowledged put.

**Cause.** The command waited with `AtLeast` of the snapshot that lacked the key. A session takes that for a token that it was handed, and is then established.

**Fix.** The wait, and each repeated read, use the freshness that the command was given.

**Test.** `TestStaleKeyWaitDoesNotEstablishSessionFile` (test/e2e).
