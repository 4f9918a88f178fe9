# The simulation expected a rebooted sole voter to resume by itself

- **Found by:** a model whose change of the timing made seed 0 of `TestMembershipChanges` fail.
- **Symptom:** The schedule removed all voters but one, cut its power, and timed out. Before that change, 12 of the seeds 0 to 999 did so too.
- **Cause:** The test was wrong. A sole voter [needs a forced recovery after a reboot](old-sole-voter-resumes-alone.md), and the simulated operator never ran one.
- **Fix:** Halfway through the unchanged timeout, the operator restarts that voter with a new witness, but only if it has lost its witness to a power loss and `status` awaits nobody else. Such schedules have no bad disks, and the store ID stays, so every commit is still checked. The seeds and faults are unchanged.
- **Test:** `TestMembershipChanges` passed the seeds 0 to 599, of which 12 resumed a sole voter.
