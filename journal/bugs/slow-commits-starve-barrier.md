# A barrier times out while commits take over 3 s

- **Found by:** a model reading the code, and then delaying each `fdatasync` of the members.
- **Symptom:** at 4.5 s a sync, `put` succeeds, and both ranks of a barrier time out after 60 s, with one member or three.
  At 3.2 s one rank was released, and the other timed out after 45 s. At 2.2 s the barrier took 13 s.
- **Cause:** a member fails an arrival's call after `arrivalProposalTimeout`, 3 s. The entry is still applied, but its result reaches no broker. The same happens to each renewal.
- **Tried:** with that timeout at 60 s, the barrier took 10 s at 3.2 s a sync, and 14 s at 4.5 s. That was not kept: the broker's call has its own
  timeout of 6 s, so it should only move the limit. In an outage that timeout would also pass before the member fails the call, which was not tested.
- **A full fix** must deliver a result after its call has ended, within the 10 s for which an arrival counts.
- **Fix:** [slow-links.md](../slow-links.md).
- **Test:** The scenario `slow-commits-starve-barrier`.
