# A forced recovery misses the removal of a promoted spare

- **Found by:** a model as tester.
- **Symptom.** The spare kv4 takes the vote of the failed kv1. kv4 and kv3 are removed without `--deny`, so kv2 is the only voter.
  With kv1, and an empty kv3 and kv4, `force-recover` exits with 0 while kv2 serves behind a partition, and its confirmed writes are lost.
- **Cause.** `computeMinVoterCount` discounts a removed name only if the old log has it as a voter. kv4 is a spare there, and its removal ended the vote that the log gives kv1.
- **Test:** the scenario of this name.
