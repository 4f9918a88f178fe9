# `restore` returned before the brokers had adopted the store

- **Found by:** a model testing recovery and restores.
- **Symptom:** For about 2 s afterwards, brokers answered old tokens with discarded values.
- **Cause:** The command waited only for a leader, of any store, while brokers backed off between dials.
- **Fix:** `restore` and `force-recover` survey the tree below each member of the new store until every broker has answered. They name the rest once none has arrived for 8 s: a broker that is down cannot be told from one that is cut off.
- **Cost:** Both commands take up to about 2 s longer, or 8 s more if a broker is down.
- **Tests:** `TestRestoreWaitsForBrokers`.
