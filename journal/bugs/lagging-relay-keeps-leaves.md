# Leaves kept a relay whose link to the members was slow

- **Found by:** a model testing the broker tree.
- **Symptom:** The delay from the members to one relay grew to 6 s. Every command on its leaves failed, and no leaf moved.
- **Cause:** The relay answered its leaves' probes from its own head, and repeated a quorum age that omitted the time in transit.
- **Fix:** A relay refuses its leaves' probes while the probe on its own parent link takes 500 ms or more. A leaf with a late request starts a round, however quiet it is. Adding the delay to the quorum age was rejected: if all relays were slow, all leaves would move to the members.
- **Cost:** While the store is slow, quiet leaves with a late request open their standby links. A link that delivers 64 KiB of replies in each 500 ms is never late, whatever its delay.
- **Tests:** `TestLeafLeavesRelayWithASlowParentLink` and `TestLeafStaysWhileEveryRelayHasASlowParentLink`.
