# Prefix conditions of many users end other users' leases (open)

- **Found by:** a model as tester, as a remainder of [an earlier bug](prefix-conditions-stall-members.md).
- **Symptom.** 25 users each send one small commit, whose prefix conditions visit 1,000,000 keys with values of 2,048 B. Another user's Latest read takes 9 to 10.5 s, where the backlog should be 2 s at most, and its lease of 5 s ends. With empty values the read takes 2.0 s.
  One user alone delays others by only 1.4 s. But after 22 s of its commits, each with 800 prefix deletions too, a restart took 29 s. The machine was busy with other work.
- **Cause.** `commitBudget.addScan` charges 50 ns for a visit, and the allowance admits 1.25 s of such visits at once. A visit took 290 to 420 ns with these values, and 75 ns with empty ones.
  By the code, a value above 1 KiB has a leaf of its own (`maxLeafWeight`), so each visit misses the processor's cache. That was not profiled.
  Prefix deletions in the batch add about 90 ns to each visit, for `prefixset.Set.FindPosition`.
- **Test.** The scenario of this name, which is expected to fail. It has a time limit, so it runs only by name.
