# A leaf keeps a relay that receives no large reply

- **Found by:** a model as tester.
- **Trigger.** A relay's switch port has an MTU of 8,950 bytes in a network of 9,000. A client of its leaf reads a value of 12 kB that the relay has not cached.
- **Symptom.** The read fails for its whole timeout of 25 s, although the leaf's other relay and all members work.
- **Cause.** The reply stalls the relay's parent link, so the relay changes members and fails the fetch, at each retry. `Link.isPathSymptom` ignored a failed read, and the relay's heartbeats and small replies stay timely. A path check would have passed too, since it was padded only after a stall of the leaf's own requests.
- **Fix:** a failed fetch of keys or nodes starts [path checks](../path-checks.md#failed-fetches), which repeat that fetch.
- **Cost:** see there.
- **Tests:** the scenario of this name, and `TestLeafLeavesRelayThatCannotFetch`.
