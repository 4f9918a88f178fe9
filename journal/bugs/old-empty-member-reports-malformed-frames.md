# An empty member of an earlier release reported only malformed frames

- **Found by:** a model testing the operator's tools.
- **Symptom:** A member was reinstalled with an earlier release and an empty disk, in a store of feature level 5. It logged `malformed encoding`, and no member named the two levels.
- **Cause:** It cannot parse the answers to its recovery polls, so it never receives the checkpoint that it would refuse.
- **Fix:** A serving member whose link to an empty, polling peer is closed asks for its status, at most once a second, and logs both levels if the peer's is too low.
- **Cost:** One status query a second in that state.
- **Not covered:** The released binary still logs its own message, and does not exit.
- **Test:** `TestEmptyMemberOfEarlierReleaseIsReportedWithBothLevels`.
