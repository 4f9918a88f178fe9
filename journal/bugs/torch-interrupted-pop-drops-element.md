# An interrupt during the last request of `queue_pop` drops its element

- **Found by:** a model testing the clients of release 0.10.0.
- **Symptom:** After `KeyboardInterrupt`, the element has left the queue, and the next `queue_pop` does not return it.
- **Cause:** `pop_element` keeps the element for the next pop only if its read fails. The deletion after the read suppresses only `rootcast.Error` (clients/python/src/rootcast/_torch_queue.py:76).
- **State:** open.
- **Test:** the scenario of this name, which is expected to fail.
