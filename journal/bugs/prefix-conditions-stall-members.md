# Prefix conditions over values of 2 KiB stall the members and slow their restart

- **Found by:** a model as tester.
- **Symptom.** Eight users each sent one commit of 1.5 kB, whose prefix conditions visit 1,000,000 keys with values of 2,048 B. The commits took 8 to 9 s, and another user's leases of 5 s ended.
  A restart of the members then took 10 s, with 20 MB of data. With values of 2,049 B, which are not inline, the commits took 1 s and the restart 2 to 3 s.
  After 9,737 commits of one user, each with one condition on 4,000 such keys, the restart took 39 s. After 17,176 on keys with empty values it took 19 s.
- **Cause.** `commitBudget.addScan` charges 50 ns for a visit, whatever the size of the value. But `Editor.Scan` copies each inline value: `View.detach` clones every resident leaf, and `Editor.Item` every buffered put.
  A visit takes 2 µs with a value of 2 KiB. With an empty value it takes 0.09 µs in the tree and 0.3 µs in the buffer, where a replay keeps the keys, since its batches have no limit on time.
  So the backlog, the range allowance and the start of checkpoints all admit up to 40 times their time.
- **Fix:** the editor's scan borrows the leaves and the buffered values, and reads the buffered keys in batches. A visit of a buffered key takes 46 ns, where it took 250. The eight commits took 1.3 s, and the restart 1.0 s.
- **Test:** `TestScanCopiesNoValue`. The scenario of this name has time limits, so it runs only by name.
