# A forked child hung in each asyncio call on its parent's loop

- **Found by:** a model testing release 0.10.0. Release 0.9.0 did not have it.
- **Symptom:** the call was applied, and never returned, whatever its timeout.
- **Cause:** the child used the loop's eventfd, which belongs to the parent, and which a child therefore does not read.
- **Fix:** each process has its own eventfd for a loop.
- **Cost:** none.
- **Test:** `test_calls_continue[inherited loop]`.
