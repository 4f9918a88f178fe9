# One machine's mistaken bootstrap locked a broker and a scheduler out of the live store

- **Found by:** a model testing the fixes of recovery, before their release.
- **Symptom:** A restarted broker and a scheduler adopted a member that was bootstrapped alone, and refused the live store after its repair. The broker's advice changed nothing.
- **Cause:** Every bootstrapped store's generation became a saved minimum, and a starting broker accepted any store.
- **Fix:** A bootstrapped sole voter sets no minimum, as it stops no member. A broker with a saved roster refuses another store of one machine, unless its files agree. The advice names the roster file. A scheduler that reaches such a machine still uses it until the repair.
- **Tests:** `TestRestartedBrokerRefusesStoreOfOneMachine` and `TestBootstrappedSoleVoterSetsNoMinGeneration`.
