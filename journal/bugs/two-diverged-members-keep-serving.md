# Two members with different states kept serving

- **Found by:** a model testing fences with reused IDs, which left three members in three states. One stopped. The other two went on as a majority, and versions repeated.
- **Cause.** A member stopped only if a majority of its peers differed. A difference from one peer was logged and then ignored. An equal digest at an older index also erased it.
- **Fix.** A member drops the votes and acknowledgments of a differing peer, unless a majority has its own digest at that index or a later one.
- **Rejected.** Stopping at the first difference stops the correct member too. Dropping all of the peer's messages freezes the wrong member, so it never finds a second digest to compare, and does not stop.
- **Cost and limits.** With one of three voters down and the others differing, the store is unavailable until the third returns. Commits between a divergence and the next comparison are still acknowledged: up to 256 entries and one report.
- **Test.** `TestTwoDifferingMembersFormNoMajority` in member.
