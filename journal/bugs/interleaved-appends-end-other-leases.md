# Interleaved appends were 30 times slower, and ended other users' leases

- **Found by:** a model testing the first version of the cost of commands. No release had this bug.
- **Symptom:** A commit that appended 40 times to each of 2,500 values of 30,000 B, in turn, took over 5 s.
- **Cause:** The editor built its tree after each 64 MiB of rewritten chunks, so each append rewrote its chunk again. Only the first was charged.
- **Fix:** The editor counts those chunks only once the previous tree is released, and against the limit of one commit, not 64 MiB. It then applies a commit's writes grouped by key. A commit is spared at most two rewrites that its entry has paid for, since a quota or a scan can also force a build.
- **Test:** `TestAmplification`, with the shapes `interleaved appends` and `appends between builds`.
