# A forced recovery counts two voters of a refused replacement as one

- **Found by:** a model as tester.
- **Symptom.** kv3 fails while kv4 is to replace kv1. The leader refuses that for kv4's memory, and kv4 later replaces kv3, after that command's timeout.
  With kv3 and an empty kv2, `force-recover` exits with 0 while kv1 and kv4 serve behind a partition, and their confirmed writes are lost.
- **Cause.** `countSilentPairs` gives a voter and its successor in the old log one vote, unless either was removed or denied. A [refusal](refused-replacement-stays-recorded.md) ends the pair without either.
- **Test:** the scenario of this name.
