# `rootcast.torch.Store.wait` times out on a key that was set and deleted during the wait; `barrier` misses an `add`

- **Found by:** a model testing release 0.9.0. File positions are of that release.
- **Trigger:** plain use. (1) A process calls `wait(["ready/0", "ready/1"])`. Another sets the first key, deletes it 0.5 s later, and then sets the second. (2) One rank calls `barrier("step", 2)`, and another completes the count with `add("step", 1)`.
- **Symptom:** `DistStoreError`, "wait timeout" and "barrier timeout".
- **Cause:** (1) `_fill_missing_values` (clients/python/src/rootcast/torch.py:218) waits only for the last missing key, and reads the others afterwards. It handles this case for queues, with `queues_since`, but not for keys. (2) `barrier` (torch.py:355) waits for a release key that only `barrier` with the same `world_size` writes, in a second commit.
- **State:** open.
- **Test:** the scenario of this name, which is expected to fail.
