# Beside a follower of 0.9.0, a leader whose port drops large packets stays (open)

- **Found by:** a model testing the rolling upgrade to release 0.10.0.
- **Trigger:** one of two followers still runs 0.9.0, and the leader's switch port has an MTU of 8,950 bytes in a network of 9,000.
- **Symptom:** a put of 100 kB failed for 30 s with an unknown outcome in 3 of 3 runs, and the leader stayed. With that follower upgraded, the put succeeded.
- **Cause:** a follower of 0.9.0 sends no [path probes](../path-probes.md), so it keeps answering the leader, and those two are a majority. Release 0.9.0 has [the same bug](leader-with-small-mtu-deficit-keeps-leading.md) by itself.
- **Why it stays:** it lasts only for an upgrade. The leader would have to step down on one follower's complaint, which may be that follower's fault, or need a second kind of probe only for old peers. No fix was tried.
- **Test:** the scenario of this name, which is expected to fail and runs only by name.
