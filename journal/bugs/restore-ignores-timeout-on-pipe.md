# `restore` ignores `--timeout` while its pipe stalls

- **Found by:** a model as tester.
- **Cause.** The open of a pipe without a writer, and each read of it, blocked without the command's context.
- **Fix.** Both end with the context, and the command exits with 75. No member has written anything by then.
- **Test.** `TestRestoreTimesOutWhilePipeStalls`.
- **Cost.** None. A read of a regular file on a hung file system still blocks.
