# Chosen keys split a checkpoint into thousands of files

- **Found by:** a model reading the hash tree, and testing it with keys whose priorities fall in key order.
- **Symptom:** 100 MB of such keys made the checkpoint write a file for each leaf, and a neighboring job's calls took 11 to 24 ms in place of 3 ms.
- **Cause:** the tree's seed is the cluster file's `store_id`, which users can read, and nothing bounds the depth. Each small child of a large node became a part.
  A new store's ID differs from that seed, which only hid the bug from a script that took the seed from a token.
- **Fix:** above 4,096 subtrees, a part holds a run of them.
- **Second symptom:** with 50,000 chosen keys of 1 KiB, the path to a neighbor's key exceeded a frame, and each listing closed a broker's link. A fetch's reply now ends at 32 MiB (`TestFetchReplyOfDeepPathFitsInFrame`).
- **Still open:** the depth. That listing still fails, because a broker needs the whole path at once. A secret seed would need a keyed hash, and an existing store would have to rebuild its tree.
- **Cost:** the checkpoints of such a tree reuse fewer files.
- **Test:** `TestDeepTreeHasFewParts`.
