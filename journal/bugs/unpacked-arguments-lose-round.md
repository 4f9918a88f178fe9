# A barrier call with unpacked arguments lost its round

- **Found by:** a model testing release 0.10.0.
- **Symptom:** on CPython 3.11 and 3.12, `session.barrier(name, rank, size, **options)` skipped a round within 42 to 311 rounds, under a timer whose handler raises. A plain call skipped none in 17,153.
- **Cause:** the interpreter checks for signals after such a call has returned, in the caller's frame, and the exception discards the result. The manual said that only 3.10 does so.
- **No fix is possible** with this API. The library sees the same events as for a caller that has the result, is interrupted in its next statement, and then calls the next round. It would need an acknowledgment or a round's number from the caller. The manual now names the forms of call.
- **Test:** the scenario of this name, which is expected to fail.
