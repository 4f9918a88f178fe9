# A broker that was restarted onto an earlier store never learned a roster again

- **Found by:** a model testing recovery and restores.
- **Symptom:** It passed on no denial, and lost its parents when the members were replaced.
- **Cause:** The saved roster had the higher generation, so it outranked each one of the store that the broker served.
- **Fix:** The roster of the served store replaces any other store's, in brokers and in administrator's clients. Denials are kept.
- **Tests:** `TestRestartedBrokerLearnsRosterOfEarlierStore` and `TestKeeperFollowsServedStoreAndNoLoopThatIsBehind`.
