# Workers of a fork server kept the first round's prefix

- **Found by:** a model testing the PyTorch store.
- **Symptom:** with `--start-method forkserver`, restarted workers found the addresses of dead ones.
- **Cause:** the agent passed the prefix in its environment, which the fork server had copied once.
- **Fix:** the environment names a key of the agent, which holds the current prefix. The agent stops its workers before it changes that key.
- **Cost:** one commit for each agent and round, and one read for each worker.
- **Tests:** `test_fork_server_restarts_with_empty_store`.
