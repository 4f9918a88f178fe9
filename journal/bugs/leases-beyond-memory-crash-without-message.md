# A member with more leases than fit died without the documented message

- **Found by:** a model reading the governor.
- **Symptom:** a member with 6M keys with a TTL, restarted under `RLIMIT_DATA` of 512 or 768 MiB, ended with the Go runtime's fatal error, which names no limit and no remedy.
- **Cause:** only the allocation of a tree node checked for exhaustion, and leases are on the heap.
- **Fix:** until the store is open, the governor checks the heap every 5 ms. It exits with the message if the heap and the nodes exceed their budget, and less than 1/128 of a limit of the kernel is free.
- **Wrong guess:** with the nodes' margin of 1/32, a member of 1 GiB exited on a store that the earlier build opened in 16 s.
  With 1/128 it still exited on a second such store, where the earlier build stayed alive but answered no put in 40 s. Neither build answered one under 1.25 GiB, and both did under 1.5 GiB.
- **Test:** `TestTablesOfOpeningStoreExhaustAnRlimit`.
- **Still open:** the check samples, so a faster growth can pass it. It does not cover a received checkpoint that a running member loads. Either ends as before, with the directory intact.
