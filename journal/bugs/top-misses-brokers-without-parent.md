# `top` measured no broker while the members were recovering

- **Found by:** a model following the manual of release 0.9.0.
- **Symptom:** it listed every broker as `no answer`, while `status --brokers` showed them as `ok`.
- **Cause:** a broker without a parent keeps one link to a server without a root, and replaces it at each dial. The link that had brought the query closed during the window, and the report could only fall back to a parent.
- **Fix:** it falls back to the current link of that kind too.
- **Cost:** none.
- **Test:** `TestTopMeasuresBrokersWhileMembersRecover`.
