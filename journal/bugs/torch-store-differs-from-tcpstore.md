# The PyTorch store mixed queues with values

- **Found by:** a model testing the PyTorch store.
- **Symptom:** a queue and a value of one name corrupted each other, `bytes` keys raised `TypeError`, and an absent broker blocked for 60 s and raised no `DistStoreError`.
- **Cause:** a queue was the key's value, keys were concatenated as `str`, and the dial used the client's defaults.
- **Fix:** queues have their own keys, behind the byte 0xff. `check` and `wait` consult both, as TCPStore does. The dial takes the store's timeout.
- **Cost:** `check` and `wait` make a second read if a key is absent, and `wait` repeats its reads every second.
- **Tests:** `test_queues_are_separate_from_values`, `test_absent_broker_raises_store_error`.
