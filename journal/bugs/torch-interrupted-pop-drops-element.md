# An interrupt during the last request of `queue_pop` drops its element

- **Found by:** a model testing the clients of release 0.10.0.
- **Symptom:** After `KeyboardInterrupt`, the element has left the queue, and the next `queue_pop` does not return it.
- **Cause:** `pop_element` keeps the element for the next pop only if its read fails. The deletion after the read suppresses only `rootcast.Error` (clients/python/src/rootcast/_torch_queue.py:76).
- **Fix:** the store remembers the key and the value until the deletion has ended, and the next `queue_pop` returns them.
- **Cost:** none.
- **Test:** `test_next_pop_returns_element_of_interrupted_deletion`, and the scenario of this name.
