# A mistyped `--token` blocked every later read of a session file

- **Found by** a model reading the command line. A token beyond the store was saved like one that the session had read.
- **Cause.** The session's token does not tell a supplied version from a confirmed one.
- **Fix.** If the session is still at the supplied token when it is saved, the command asks the broker, and then the store, for its version. It saves the lower one, which still covers the command's own writes.
- **Cost and limits.** One more local read in such a command. If the store does not answer in 2 s, the supplied token is saved, which is the safe side.
- **Test.** `TestClientCommands/future_token` in internal/cli.
