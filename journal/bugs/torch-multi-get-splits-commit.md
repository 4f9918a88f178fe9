# `multi_get` returned a part of one `multi_set`

- **Found by:** a model testing the PyTorch store.
- **Symptom:** a `multi_get` that waited for one key returned its new value beside the old value of another key of the same commit.
- **Cause:** it kept each value from the first read that found it. Likewise, over 10,000 keys came from several snapshots, and `check` read values and queues separately.
- **Fix:** after a wait, or with several batches, `multi_get` reads all keys again until one snapshot has them. `check` reads keys and queues together. A later batch is read at exactly the first one's version only if it has a newer value. Doing that for every batch was rejected: it pins the version, and thousands of ranks would exhaust their user's pins. `wait` returns no values, and still needs each key only to have existed during the call.
- **Cost:** one more read of all keys for a `multi_get` of several keys that waited, or of over 10,000, and for a true `check` of over 5,000. `check` and `wait` read two keys for each name, but in one request.
- **Tests:** `test_multi_get_reads_one_snapshot`, `test_check_reads_one_snapshot`.
