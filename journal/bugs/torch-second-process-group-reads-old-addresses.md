# A second process group read the first one's addresses

- **Found by:** a model testing the PyTorch store.
- **Symptom:** `init_process_group` after `destroy_process_group` failed with a refused connection, or hung.
- **Cause:** `rootcast://` returned the same prefix for each call, and PyTorch reuses its keys.
- **Fix:** each rank counts its calls in the store, for each world size, and the count is part of the prefix. A count in the process would miss groups of successive child processes.
- **Cost:** one commit for each rank.
- **Tests:** `test_each_rendezvous_has_an_empty_store`.
