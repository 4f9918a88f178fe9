# Without a majority, a broker stayed on a member that was behind it

- **Found by:** a model testing the broker tree.
- **Symptom:** Two of five members survived, and one lacked the last commit. Brokers on that one served no miss and no listing.
- **Cause:** A fetch asks for the broker's version. Versions were compared only while the current parent had a majority.
- **Fix:** Between parents without a majority, a broker moves to a newer member, or from a parent that is behind it to one that has its version. The parent's version must have been constant for 1.5 s, so that members that all lag under load keep their children.
- **Cost:** None. If no reachable parent has the broker's version, misses still fail: an answer from an older member would move the broker backward.
- **Tests:** `TestBrokerWithoutMajorityPrefersTheNewestMember`, `TestLeafWithoutMajorityLeavesRelayThatIsBehindIt` and `TestBrokerKeepsParentWhileAllMembersLagAndAdvance`.
