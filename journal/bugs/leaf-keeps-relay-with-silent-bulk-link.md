# A leaf keeps a relay whose bulk link stalls at each reply

- **Found by:** a model as tester.
- **Trigger.** A relay's switch port has an MTU of 8,950 bytes in a network of 9,000. A client of its leaf reads a value of 200 kB that the relay has cached.
- **Symptom.** The read fails for its whole timeout of 25 s, although the leaf's other relay and all members work.
- **Cause.** The value comes on the bulk link, which `Upstream.closeDeadLinks` closes after 5 s of silence. `recordBulkLoss` marked the parent only if that link had no `Welcome`. The parent link carries nothing large and stays healthy, so each retry dialed the same relay.
- **Fix:** the failed fetch starts [path checks](../path-checks.md#failed-fetches), which repeat it. A silent bulk link without a fetch starts padded checks.
- **Cost:** see there. The move follows the 5 s of silence and two grace periods.
- **Tests:** the scenario of this name, `TestBrokerLeavesParentWithSilentBulkLink` and `TestLeafStaysWhileNoParentDeliversItsFetch`.
