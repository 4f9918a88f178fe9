# Threads that shared a Python watch lost batches

- **Found by:** a model testing [the fix for signal handlers](python-signal-loses-watch-batch.md), which caused it. No release had the bug.
- **Cause:** a second thread took the stored result of the first, and bypassed the C library's check for concurrent readers.
- **Fix:** `read_batch` refuses a concurrent call for its whole duration.
- **Test:** `test_concurrent_read_of_watch_is_refused` in clients/tests.
