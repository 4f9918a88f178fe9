# A Go watch restarted a long transfer forever

- **Found by:** a model testing slow links.
- **Symptom:** a watch of 96 MB with one changing key never delivered its first batch.
- **Cause:** the values were fetched without a pin, so their snapshot expired, and the watch discarded them.
- **Fix:** every transfer of chunked values pins its snapshot after 1 s, as the C client does. That includes `GetMany`, `GetFrom` and `Follow`.
- **Cost:** a goroutine and a timer for each call that transfers values above 2 KiB.
- **Tests:** `TestSlowTransferPinsItsSnapshot`.
