# Ranks never met after a partial start

- **Found by:** a model testing the clients' fixes.
- **Symptom:** after a start of only some ranks, every `init_process_group` under that `rootcast://PREFIX` timed out.
- **Cause:** each rank counted its own calls to choose the group's prefix, and the counts stayed apart.
- **Fix:** the ranks meet at a barrier, whose version is the group's number. An arrival ends with its call, so a failed start leaves nothing behind.
- **Cost:** a barrier in place of a commit. `rendezvous` returns only once all ranks have called it.
- **Tests:** `test_each_rendezvous_has_an_empty_store`.
