# `delete_key` never returned while other ranks wrote the key

- **Found by:** a model testing the PyTorch store.
- **Symptom:** one call lasted as long as 32 threads added to the key, despite the store's timeout.
- **Cause:** to learn whether the key existed, it deleted on the condition that the version was unchanged, which every write made false.
- **Fix:** it sends one deletion with `ReportsSize`, through a function that only the Python module links. A store below feature level 3 refuses that, and gets the earlier loop. The timeout now bounds that loop, and those of `compare_set` and `multi_get`. A read followed by an unconditional deletion was rejected, because two callers could both get `True`.
- **Cost:** deleting an absent key now takes a commit in place of a read.
- **Tests:** `test_writes_do_not_fail_delete_key`, and `test_delete_key_below_feature_level_3`, which mocks the refusal.
