# Another user could block a session file in a shared directory

- **Found by** a model testing `ROOTCAST_SESSION=$(mktemp)` with two users. Every command exited with 75.
- **Cause.** The lock was `FILE.lock`, a predictable name that anyone could create first.
- **Fix.** Commands lock the session file itself, and retry if it was replaced meanwhile. They also lock `FILE.lock`, as earlier releases do, but only if it belongs to the user.
- **Cost and limits.** The session file itself must be writable.
- **Test.** `TestSessionFileIgnoresAnotherUsersLock` in internal/cli, which needs root.
