# One job took all room for keys with a TTL or a lease

- **Found by:** a model testing the isolation of jobs.
- **Symptom:** after one job had written 341 MiB of TTL keys within its quota, another job's `put --ttl` and `exec` failed.
- **Cause:** all restricted users had one common limit.
- **Fix:** from feature level 5, such keys under one grant may take no more than remains free. The share belongs to the grant, because the
  attachment tree sums a prefix in logarithmic time, while a count for each user would have to visit every key of a deleted prefix.
- **Cost:** a job can have 192 MiB of such keys in place of 384 MiB. Each further job that fills its share halves the rest.
- **Test:** `TestJobLeavesRoomForExpiringKeysOfOthers`.
