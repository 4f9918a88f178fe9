# A node that joined an elastic job failed all agents

- **Found by:** a model testing the PyTorch store.
- **Symptom:** the new agent waited for `MASTER_ADDR` until its timeout.
- **Cause:** PyTorch's handler caches the address of the agents' shared TCPStore, and publishes it only in an agent's first round.
- **Fix:** the handler disables that sharing, so every round publishes a new address.
- **Cost:** for a script that uses `env://`, rank 0 starts the TCPStore in place of its agent.
- **Tests:** `test_node_joins_later_round`.
