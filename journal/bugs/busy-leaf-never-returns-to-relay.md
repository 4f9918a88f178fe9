# A busy leaf does not return to its restarted relay for minutes

- **Found by:** a model testing release 0.9.0. File positions are of that release.
- **Trigger:** An ordinary fault: a relay restarts while clients of its leaves write and read continuously.
- **Symptom:** They stay on a member or another rack's relay: two leaves for a whole run of 120 s. By arithmetic, an attempt succeeds with a probability of a few percent, so racks with few busy leaves wait longest.
- **Cause:** internal/broker/upstream/choice.go:364: `isBetterParent` refuses a candidate whose `Welcome` is below the leaf's version at the dial. A relay without children is idle, and learns versions every 250 ms (internal/server/announce.go), while a busy leaf has the newest. The relay stays idle because the leaves refuse it.
- **Fix:** a candidate that is behind gets a [path check](../path-checks.md), whose ReadIndex brings an idle relay up to date. All six leaves had returned after 8 s.
- **Cost:** two more handshakes for such a return.
- **Tests:** `TestBusyLeafReturnsToIdleRelay`, and the scenario of this name.
