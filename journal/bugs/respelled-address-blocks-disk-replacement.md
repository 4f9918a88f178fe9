# A new disk never recovered if the file spelled its address differently

- **Found by:** a model testing faults known from other systems.
- **Symptom:** The cluster file said `localhost` for `127.0.0.1`. A member with an empty disk stayed out, and logged that it was removed.
- **Cause:** An empty member took its Raft ID only if the membership had the text of its own address. It then joined the store with the ID 0.
- **Fix:** A ping shows that its sender has reached this process at the address that the ping's membership lists, so that address counts as the member's own. No member joins a store with the ID 0.
- **Cost:** None. `member add` still refuses another spelling of a member's address, and names both.
- **Tests:** `TestEmptyDiskRecoversIfClusterFileSpellsItsAddressDifferently`.
