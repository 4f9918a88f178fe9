# `queue_pop` never returned while producers pushed

- **Found by:** a model testing the PyTorch store.
- **Symptom:** no pop completed, and the store's timeout did not end the call.
- **Cause:** a pop replaced the whole queue on the condition that it was unchanged, which every push made false.
- **Fix:** each element is a key, and their modified versions order them. A pop's condition concerns only its element, and the timeout bounds its contention with other consumers. A tail counter was rejected, because producers would then starve each other.
- **Cost:** a pop lists the queue's keys, where it read and rewrote its bytes.
- **Tests:** `test_pushes_do_not_fail_pop`, `test_consumers_take_each_element_once`.
