# Small commits to a full store made a restart slow

- **Found by:** a model testing the cost of commands. After 55,000 to 85,000 small commits to a store at its memory quota, a restart took 47 to 49 s. Below the quota it took 2 to 4 s.
- **Cause.** Near a quota, a commit that might grow the store needs the tree's exact size, which forces a build. That depends on batching, so `txn.Cost` cannot count it, and no checkpoint started.
- **Fix.** The editor counts the nodes that such builds rewrite, and each member adds them to its own record of work, which starts checkpoints. A later fix [removed the builds of quotas](full-quota-forces-builds.md), so only those of scans and full buffers remain to count.
- **Test.** `TestForcedBuildsCountAsWork` in apply.
