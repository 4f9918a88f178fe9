# A starting broker's socket denied users for a moment

- **Found by:** a model testing jobs under faults.
- **Symptom:** A broker's restart failed 2 of 464 jobs of a restricted user with "permission denied".
- **Cause:** The socket had mode 0755 between `bind` and `chmod`, and clients take `EACCES` as final.
- **Fix:** The broker binds both of its sockets without a umask. No other code widens a mode after it creates a file.
- **Rejected:** A temporary name does not fit beside a path of 107 bytes. A retry of `EACCES` would delay the error for a directory that really denies the user.
- **Not covered:** A default ACL on the socket's directory replaces the umask. The `chmod` stays for that, and the systemd unit's directory has none.
- **Test:** `TestUnixSocketHasItsModeFromItsCreation` failed in 5 of 5 runs without the fix.
