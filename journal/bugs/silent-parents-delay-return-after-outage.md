# After a long outage, each powered-off parent can delay a broker by 5 s (open)

- **Found by:** a model testing release 0.9.0, where the last broker returned 7 s after the median one. A simulation gave up to 4.8 s with one silent member of five, and 9.9 s with two.
- **Trigger:** a broker has reached no parent at all for five passes, and some parents drop packets without a reply when the others return. A lease of 10 s may then end.
- **Cause:** such a broker dials one parent at a time, and the timeout grows to 5 s. It cannot tell a silent machine from one whose handshakes are late, which shorter or concurrent dials would flood.
- **Left to try:** let the transport report that the TCP connection is open, and allow 5 s only from then on. A full accept queue is silent too, so that needs a start of thousands of brokers as its test. It was not built.
- **Test:** `TestEachSilentMemberDelaysABrokerAfterALongOutage`, which is an expected failure.
