# Leaves dropped their caches when all members stopped

- **Found by:** a model testing the broker tree.
- **Symptom:** About 1.6 s into the outage, a third of the leaves moved to another relay, and then failed eventual reads of keys that they had cached.
- **Cause:** The quorum age of a relay without a parent depended on the phase of a timer, so relays passed 1.5 s at different times. A leaf moved without a margin, and dropped its filtered cache on each move.
- **Fix:** A relay records its branch's last contact with a majority from every heartbeat. A parent without a majority is left only for a quorum age that is 750 ms lower. After any change of parent, a leaf keeps its entries until its version advances.
- **Cost:** None.
- **Tests:** `TestLeafKeepsItsRelayWhenAllMembersStop`, `TestLeafKeepsParentForACandidateWithASimilarQuorumAge` and `TestFilteredCacheOutlastsItsParentUntilTheNextVersion`.
