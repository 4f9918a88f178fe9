# Leases could expire while the leader waited for memory

- **Found by:** a model reading the fix of [stalled disks](stalled-disks-expire-leases.md).
- **Symptom:** in the simulated cluster, a key with a TTL of 1 s expired on the followers during one build of 20 s on the leader. It was not reproduced with real processes.
- **Cause:** the log still commits while a build waits for memory, so log time continued. No renewal is answered meanwhile, and a client's attempts lengthen until their gap exceeds the TTL.
- **Fix:** the leader's log clock also [stops](../leases.md#a-stall-of-commits) once committed entries have waited 0.8 s without any being applied, whatever the cause. A follower's wait needs no rule: brokers leave one, and a majority's stalls the commits.
- **Test:** `TestLogTimeOmitsStallOfApply`.
- **Cost:** beside builds of more than 0.8 s, leases and TTLs last longer, and barriers confirm their callers as after an election.
