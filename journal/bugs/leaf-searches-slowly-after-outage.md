# A leaf whose relays stayed cut off needed up to 20 s after an outage (N37)

- **Found by:** a model checking the promises of release 0.9.0.
- **Symptom:** with 12,000 leaves in the cluster file, such a leaf reached a member after up to 20 s, which outlasts a lease.
- **Cause:** its searches are about 12 s apart, to bound the handshakes of all leaves. That ignored whether a client waited.
- **Fix:** a leaf whose requests fail keeps a connection to each other parent, and sends one [path check](../path-checks.md) on them in turn every 250 ms. It moved within 3 s in simulation, and was not run with processes.
- **Cost:** in an outage of over 1.5 s, each member holds a connection from each leaf with failing requests. A member that starts then gets their handshakes within about 2 s. That was not measured at scale.
- **Test:** `TestLeafWithWaitingClientFindsTheMajorityAfterAnOutage`.
