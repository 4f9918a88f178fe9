# An interrupted Python barrier counted in two rounds

- **Found by:** a model testing the Python client. A rank repeated each call that SIGALRM had ended, and its peer passed a barrier early within 200 steps.
- **Cause:** the C library forgets a round at its release, and the handler's exception then discarded the token.
- **Fix:** [as for watches](python-signal-loses-watch-batch.md). The token stays in the session, for the same thread, name, rank and size.
- **Test:** `test_interrupted_barrier_keeps_round` in clients/tests.
