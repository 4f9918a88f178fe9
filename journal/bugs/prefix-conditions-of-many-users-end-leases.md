# Prefix conditions of many users end other users' leases

- **Found by:** a model as tester, as a remainder of [an earlier bug](prefix-conditions-stall-members.md).
- **Symptom.** 25 users each send one small commit, whose prefix conditions visit 1,000,000 keys with values of 2,048 B. Another user's Latest read takes 9 to 10.5 s, where the backlog should be 2 s at most, and its lease of 5 s ends. With empty values the read takes 2.0 s.
  One user alone delays others by only 1.4 s. But after 22 s of its commits, each with 800 prefix deletions too, a restart took 29 s. The machine was busy with other work.
- **Cause.** `commitBudget.addScan` charges 50 ns for a visit, and the allowance admits 1.25 s of such visits at once. A visit took 290 to 420 ns with these values, and 75 ns with empty ones.
  By the code, a value above 1 KiB has a leaf of its own (`maxLeafWeight`), so each visit misses the processor's cache. That was not profiled.
  Prefix deletions in the batch add about 90 ns to each visit, for `prefixset.Set.FindPosition`.
- **Fix.** Each 64 B of the first 512 B of an inline value count as one more visit, in the backlog, the allowance and checkpoints. The limit of 1,048,576 visits and the outcomes of level 7 are unchanged.
  A visit took 78 ns with empty values, 170 with 200 B, 270 with 500 B, and 180 to 340 from 1 to 2 KiB. It now counts as 50, 200, 400 and 450. The time for the batch's prefix deletions stays uncounted, since it differs between members.
- **Tests.** `TestVisitsCountInlineValues`, and the scenario of this name. That has a time limit, so it runs only by name.
- **Cost.** Large prefix conditions over such values get up to nine times less of the allowance.
