# Without a majority, a broker that was ahead of every member served no miss

- **Found by:** a model testing the fix for [a broker on an older member](no-majority-reads-fail-on-older-member.md). Release 0.5.0 has it too.
- **Symptom:** The only survivor of three members lacked the last commit. On a broker that had it, eventual reads, reads with an older token and listings failed unless they were cached.
- **Cause:** A fetch asks for the broker's version, and a listing pins it.
- **Fix:** While the branch's member is behind a broker and has no majority, its root is the broker's fallback snapshot. Relays pass it on in `Announce.FallbackRoot`, of revision 3. A client's miss, listing or read without keys uses that snapshot if it satisfies the request's version, which includes the start of the user's grants. It is read through the tree, whose nodes are valid in every version, so the entry cache holds only the head.
- **Failed:** Fetching keys at the read's own version served point reads, but filled no cache, and listings still failed.
- **Cost:** In such an outage, eventual reads on one broker alternate between two snapshots, as they may across brokers. A hit raises the session's token to the head, so that session's later misses fail, as they must. A large value whose entry is cached and whose chunks are not still fails. Each miss and announcement has one more check.
- **Tests:** `TestBrokerAheadOfEveryMemberServesMissesFromTheOlderSnapshot`. `TestOlderSnapshotRevealsNothingBeforeAGrant` checks the grants.
