# One user's 152 barriers blocked every other barrier

- **Found by:** a model testing the isolation of jobs.
- **Symptom:** while one rank waited at barriers of falling sizes, every other barrier failed with "overloaded".
- **Cause:** a round could take a quarter of the free bytes of one common limit, so a geometric series took all of them.
- **Fix:** from feature level 5 a round has an owner: the user of the innermost read-write grant of its name. The former limit applies to each owner,
  and an owner may have no more than remains free of a total of 256 MiB. The owner follows from the policy, so brokers of every release are covered.
- **Cost:** open rounds can take 256 MiB in place of 128 MiB.
- **Test:** `TestUserLeavesRoomForBarriersOfOthers`.
