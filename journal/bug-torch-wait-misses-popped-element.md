# `Store.wait` misses a queue element that is soon popped (open)

- **Found by:** a model testing the PyTorch store.
- **Symptom:** `wait` times out after a push and a pop. `TCPStore.wait` returns, unless a `queue_pop` was blocked first: then it timed out too.
- **Cause:** `wait` blocks on the key's value, and polls the queue's length once a second.
- **Not attempted:** a poll could compare the length key's modified version with the version at the start of the wait. With several keys,
  the bulk reads would need versions too. Every rendezvous uses those, so the change was judged too large for a timeout in a rare use.
- **Test:** the case `torch-wait-misses-popped-element`, which is expected to fail.
