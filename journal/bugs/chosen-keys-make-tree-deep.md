# Chosen keys split a checkpoint into thousands of files

- **Found by:** a model reading the hash tree, and testing it with keys whose priorities fall in key order.
- **Symptom:** 100 MB of such keys made the checkpoint write a file for each leaf, and a neighboring job's calls took 11 to 24 ms in place of 3 ms.
- **Cause:** the tree's seed is the cluster file's `store_id`, which users can read, and nothing bounds the depth. Each small child of a large node became a part.
  A new store's ID differs from that seed, which only hid the bug from a script that took the seed from a token.
- **Fix:** above 4,096 subtrees, a part holds a run of them.
- **Second symptom:** with 50,000 chosen keys of 1 KiB, the path to a neighbor's key exceeded a frame, and each listing closed a broker's link. A fetch's reply now ends at 32 MiB (`TestFetchReplyOfDeepPathFitsInFrame`).
- **Fix for new stores:** bootstrap derives the seed from `store_id` and the signature of the authority's certificate (`TestTreeSeedDependsOnTheAuthority`). All members have that signature,
  and only files of mode 0600 hold it. So `member bootstrap` now needs the member's credentials. The members' nonces were rejected, because the first checkpoint precedes their exchange. The hash is still XXH3, which is not cryptographic.
- **Fix for all stores:** the listing failed because a broker needed the whole path at once. A scan now continues from a missing node below depth 64, and a lookup from
  any missing node (`TestPathLongerThanAFetchReplyIsRead`). A relay no longer waits for nodes beyond a full reply. The case passes, also with 100,000 keys and six brokers.
- **Not fixed:** a store that an earlier release bootstrapped keeps its seed, also through a restore, so its depth is unbounded. Each page of a listing there transfers the path, which
  is about as large as the chosen keys, and enough of them would exceed any timeout. A quota bounds that. A new seed was rejected: all members would stop
  applying while they rebuild the whole tree, and would drop every pin.
- **Cost:** the checkpoints of such a tree reuse fewer files.
- **Test:** `TestDeepTreeHasFewParts`.
