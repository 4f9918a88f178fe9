# `Store.wait` missed a queue element that was soon popped

- **Found by:** a model testing the PyTorch store.
- **Symptom:** `wait` timed out after a push and a pop. `TCPStore.wait` returns, unless a `queue_pop` was blocked first: then it timed out too.
- **Cause:** `wait` blocks on the key's value, and polled the queue's length once a second. It also made no poll in its last second.
- **Fix:** a length of 0 counts if its key was modified after the wait's first read, and a last poll follows the timeout. The length key is never deleted, so its version records every push.
- **Wrong guess:** that the bulk reads of every rendezvous would need versions. Only a length key that exists and is 0 costs a second read, and a rendezvous has none.
- **Tests:** the case `torch-wait-misses-popped-element`, and `test_wait_sees_only_elements_popped_after_its_start`.
