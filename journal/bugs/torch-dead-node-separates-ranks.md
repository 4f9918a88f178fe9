# A dead node's arrival separated the ranks of a restarted job

- **Found by:** a model testing the clients' fixes.
- **Symptom:** a job that restarted under the same `rootcast://PREFIX`, within 10 s of a node's crash during its start, timed out in `init_process_group`.
- **Cause:** the dead rank's arrival completed the barrier that chooses the group's prefix, and its replacement joined the next round.
- **Fix:** the ranks confirm the prefix at a second barrier, and repeat both if it takes over 10 s. A key holds the first outcome, so that all ranks act on the same one.
- **Cost:** a second barrier, a commit and a read for each rank, and 10 s after such a crash.
- **Tests:** `test_rendezvous_repeats_after_release_by_dead_rank`.
