# One user, within each of its halves, makes a leaf refuse everybody, root included

- **Found by:** a model testing release 0.9.0. File positions are of that release.
- **Trigger:** no fault. In this order, a user starts 10 MiB of reads that wait for a version, opens 8,100 idle connections, and has one watch deliver 2.5 MiB.
- **Symptom:** root's and another user's `put` and Latest `get` exit 75: `take 21223169 of 20972585 bytes, 0 of them from this connection`. That user's `lease run --ttl 5s` fails too. It lasts as long as the reads' timeouts.
- **Cause:** `countBytes` (internal/server/memory.go:69) adds connections and retained changes to the 20 MiB of requests. Both grow without `checkMemory` and outside the share (connection.go:125, watch.go:290), so 10 + 7.9 + 2.5 MiB pass the limit.
- **Fix:** a restricted user's connection counts against its share from the accept on, and is refused beyond it. The retained changes and comparisons have bounds of their own, and no longer cause a refusal. See [shares.md](../shares.md).
- **Test:** `TestUserWhoFillsAResourceDisturbsNoOther`, and the scenario of this name.
- **Cost:** a user whose requests fill its share cannot open another connection until some end.
