# `sys.exit` in an asyncio task blocked the loop, and the process kept its lock

- **Found by:** a model testing release 0.10.0. Release 0.9.0 did not have it.
- **Symptom:** `asyncio.run` never returned if another call finished just as a task exited.
- **Cause:** the exception left the callback of the loop's eventfd queued, and the cleanup queued it again. Its second read blocked. An exception from a signal handler could also end that callback after its read, which lost the wakeup.
- **Fix:** the eventfd is non-blocking, and an interrupted callback makes it readable again.
- **Cost:** none.
- **Test:** `test_calls_continue[exit in a task]`.
