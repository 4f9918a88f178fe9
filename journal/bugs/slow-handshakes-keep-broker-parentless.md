# A broker abandoned every handshake for 20 s when handshakes were slow

- **Found by:** a model reading the choice of parents, after a run with 1,000 brokers on too few cores had served no read for 20 s.
- **Symptom:** In a simulation with six parents and handshakes of 2.4 s, a broker had no parent for 20.5 s. The run with 1,000 brokers was not repeated, so this is only its likely cause.
- **Cause:** A dial timed out after 1 s, and that timeout grew by 1 s only with each complete pass over the parents.
- **Fix:** One dial that has timed out stays open for 5 s while the pass continues. The rate of dials is unchanged.
- **Cost:** One more open connection on a broker that has no working parent.
- **Tests:** `TestBrokerGetsAParentWhileEveryHandshakeIsSlow`.
