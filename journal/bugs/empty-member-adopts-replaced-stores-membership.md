# An empty member took the membership of a replaced store

- **Found by:** a model testing recovery and restores.
- **Symptom:** It refused the current members, and stayed `recovering` even after the old machine had stopped.
- **Cause:** Announcements were ranked by generation and membership version, which a restore resets, and the rank never fell.
- **Fix:** The member keeps each sender's last announcement for 3 s. It ignores replaced stores, and follows the store that most members of its cluster file announce. A first version also followed a store that no listed member announced, and the test showed it joining two omitted members.
- **Cost:** An empty member's cluster file must list one running member of the store.
- **Tests:** `TestOmittedMembersStopAndMisleadNoEmptyMember`.
