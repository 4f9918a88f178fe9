# A signal handler waited for the barrier call that it had interrupted

- **Found by:** a model testing release 0.10.0. Release 0.9.0 did not have it.
- **Symptom:** a Python handler that called the barrier at which its thread was waiting timed out, although the round completed.
- **Cause:** one call at a time acquires a round, and that call was below the handler on the same stack.
- **Fix:** a nested call arrives with the position and the ticket of the interrupted one, and both get the outcome.
- **Limit:** it still waited while the interrupted call had no position. [A takeover](signal-handler-waits-for-own-round.md) has replaced this fix.
- **Test:** `test_signal_handler_shares_barrier_that_it_interrupts`.
