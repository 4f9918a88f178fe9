# A polled C or Python watch never delivered a large batch

- **Found by:** a model testing the Python client. A loop of `read_batch(0.1)` got nothing in 261 calls, although one call needed 1.7 s.
- **Cause:** a timeout freed the received pages, so each call started at the first one.
- **Fix:** the watch keeps the pages, the cursor and a partly fetched value across a timeout or a cancellation. A final error or an expired snapshot discards them.
- **Cost:** a watch holds an incomplete batch in memory until its next call. Each call still needs the time for one page.
- **Test:** `test_polled_watch_completes_batch` in clients/tests.
