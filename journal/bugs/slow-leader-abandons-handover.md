# A leader with a slow link abandons each handover

- **Found by:** a model testing slow links under a load of large and small commits. Release 0.7.0 has the bug.
- **Symptom:** At 800 kB/s and with values of 2 MB, the slow leader still led after 40 s. Barriers timed out, and leases were not renewed.
- **Cause:** Raft abandons a handover after 400 ms, and the leader restarts it only if the successor has acknowledged an append in the last 200 ms. A fragment of 1 MiB takes seconds.
- **Failed attempt (e499f1f):** A leader that did not restart the handover stepped down, if a majority without it responded. It then left after 1 to 6 s,
  but barriers through it [still timed out](slow-follower-link-starves-barrier.md) in 2 of 3 runs.
- **Why it was undone:** It failed commits that release 0.7.0 completes, with [equally slow links](equal-slow-links-time-out-commit.md) or [a hung successor](step-down-with-hung-successor-stops-writes.md).
  [f13b6df](slow-leader-link-keeps-leadership.md) also stepped down, and was undone too.
- **Rejected on paper:** Scaling the 200 ms by the append's size. A leader refuses proposals during a handover, and over 2 MiB may be uncommitted, so all writes would stop for 5 s or more at this rate.
- **Fix:** [slow-links.md](../slow-links.md).
- **Test:** The scenario `slow-leader-abandons-handover`.
