# A lease ID crosses the forced recovery of a store below feature level 5 (open)

- **Found by:** a model testing [the fix for new bootstraps](bug-lease-id-crosses-new-bootstrap.md).
- **Symptom:** A store of release 0.3.0 granted a lease, and was force-recovered from an older disk. Revoking that ID then deleted another holder's key.
- **Cause:** The [start command](bug-lease-id-crosses-forced-recovery.md) needs level 5. The store serves at once, so the entry that later raises its level must keep the versions.
- **Failed attempt:** A sole member that had accepted `force-recover` raised the level and skipped the versions in one entry, before it served. The script passed.
  But only the process knew that the entry was due. In a simulation, the member was killed at each of the first 300 ms after the command. It kept the old versions in 97 runs.
  In 51 it served an old version and then applied the entry, which is a gap in a served store. It did nothing for several members.
- **Rejected on review:** Waiting for that entry in every forced store below level 5. One that an earlier release has forced and served looks the same, and would stop serving during a rolling upgrade.
- **Left to try:** Record the due level in the lineage if every member reports it to `force-recover`. That changes the disk format, and pings, which omitted machines of earlier releases must parse.
  It cannot cover an absent member, whose release is unknown.
- **Test:** `test/known-issues/cases/lease-id-crosses-forced-recovery-of-old-store.py`.
