# An interrupted `queue_pop` dropped its element

- **Found by:** a model that read the code of release 0.10.0.
- **Symptom:** an exception from a signal handler, during the deletion of the claimed key, lost the element.
- **Cause:** the store remembered a claimed element only until it was read.
- **Fix:** it remembers the key and the value until the deletion has ended, and the next `queue_pop` returns them.
- **Cost:** none.
- **Test:** `test_next_pop_returns_element_of_interrupted_deletion`.
