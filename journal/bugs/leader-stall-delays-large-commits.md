# After a stall of the leader, large commits waited six times as long

**Found by** the seeded simulation: seed 10 of `TestSchedulesWithSlowMachines`, once a change of the bootstrap had shifted every schedule. It was not reproduced on real processes.

**Symptom.** Two commits of about 100 KiB began after the faults had healed, waited 2 s at the leader, and fell out of that schedule's small deduplication window.

**Cause.** Beside small commits, the leader pauses large ones for six times the last one's time from commit to apply. That time included a slow disk's stall of 587 ms, so the pause outlasted the fault by 3 s.

**Wrong guess.** The commits ended just as their retries arrived, which looked like a lost wakeup in the forwarding member.

**Fix.** The stager charges a commit at most 1 µs for each of its bytes, and at most 1 s.

**Cost.** A short commit that really is slower, such as one that deletes a large prefix, is followed by a shorter pause. That was not measured.

**Tests.** `TestStallOfLeaderDoesNotDelayLaterLargeCommits` (internal/member/proposal), and the unchanged seed.
