# A forced recovery counts a replacement that a member has only heard of

- **Found by:** a model as tester.
- **Symptom.** As in [the earlier bug](force-recover-trusts-refused-pair.md), but kv2 runs on a disk from before the replacement was recorded. `force-recover` exits with 0 beside a serving majority, whose confirmed writes are lost.
- **Cause.** `isPendingOnMajority` takes `Predecessor` from each member's status. That describes the newest membership that the member knows, which kv2 learns from kv3's pings.
- **Fix.** A member reports `membership_learned` if its log ends before that membership, and is then no part of the majority.
- **Cost.** Beside a voter whose log lacks the record, an absent successor needs an empty member at its address.
- **Test:** the scenario of this name.
