# A new store gave out tokens before its ID was final

- **Found by:** seed 855 of `TestMembershipChanges`, and a model that examined it.
- **Symptom:** The simulation reported two digests at index 1. On real processes, an eventual read before the first election returned a token, a voter restarted, and the store took another ID. That token was then of the wrong store.
- **Cause:** `reviseBootstrap` replaces the ID until the first election, and a digest covers the ID. Both the frontend and the simulation took the first ID as final. The replicas had not diverged.
- **Fix:** A frontend serves only a snapshot above `member.BootstrapIndex`. Such an entry is committed, so a majority has a durable term under this ID. This removes the cost that the fix of repeated bootstraps had accepted.
  The simulation's `digestTable` allows one digest at that index for each ID. It rejects a new ID after the first entry, an entry under a second ID, and a broker that serves an ID without an entry.
- **Cost:** A new store answers no eventual read before its first election. `status` still answers.
- **Tests:** `TestClientsSeeOneStoreDespiteIDRevision` and `TestDigestTableAllowsOnlyIDRevisionBeforeElection`.
- **The same mistake in the fault model:** The simulation counted a bootstrapped disk as good once its member was healthy at that index. In seed 481 of `TestSchedules`, two of five such disks never got the final ID, and a third was then lost.
  The store refused writes. A disk now counts as good only after a later entry.
  A second model found that slightly less strict: one disk was provisional, but another was intact with an outdated ID, so the exemption also hides the open bug `outdated-store-id-blocks-rejoin`.
