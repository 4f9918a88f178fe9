# A leaf returned to a relay whose port dropped only full-size packets

- **Found by:** a model as tester, once. The leaf stalled for 22 s.
- **Cause:** a return needed only a handshake, whose packets are small.
- **Fix:** a former parent must pass a [path check](../path-checks.md), which ends with 9,500 bytes in one write.
- **Cost:** up to two more handshakes for each return.
- **Test:** `TestBrokerAvoidsParentThatDropsFullSizePackets`.
