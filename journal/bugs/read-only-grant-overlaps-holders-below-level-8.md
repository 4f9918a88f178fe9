# Below level 8, a read-only grant gives a lock two holders (open)

- **Found by:** a model testing release 0.10.0. Release 0.9.0 has it too.
- **Symptom and cause:** those of [the bug that level 8 fixes](read-only-grant-gives-lock-two-holders.md), while a member still runs 0.9.0.
- **Why it stays:** a member of 0.9.0 may apply any entry, so the renewal must succeed there, and its reply has only the TTL. No read tells whether a key is still attached to its lease.
  A client could prove its grant with a commit beside each renewal. That would be code only for an unfinished upgrade, and would not reach the programs of 0.9.0.
- **Test:** the scenario of this name, which is expected to fail.
