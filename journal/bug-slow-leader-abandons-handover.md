# A leader with a slow link abandoned each handover

- **Found by:** a model testing slow links under a load of large and small commits. Release 0.7.0 has the bug.
- **Symptom:** At 800 kB/s and with values of 2 MB, the slow leader still led after 40 s. Barriers timed out, and leases were not renewed.
- **Cause:** Raft abandons a handover after 400 ms, and the leader restarted it only if the successor had acknowledged an append in the last 200 ms. A fragment of 1 MiB took seconds.
- **Fix:** If the successor has unacknowledged appends and the handover is not restarted, the leader steps down, provided that a majority without it responds.
  The decision to hand over and its backoff are unchanged, and there is no new timer.
  [f13b6df](bug-slow-leader-link-keeps-leadership.md) also stepped down, and was undone because it could not replace the ping timeout. That timeout stays.
- **Rejected on paper:** Scaling the 200 ms by the append's size. A leader refuses proposals during a handover, and over 2 MiB may be uncommitted, so all writes would stop for 5 s or more at this rate.
- **Cost:** An election, which took 0.5 and 0.75 s in two runs. As after any handover, staged commits are sent again, also if all links are equally slow.
  If the others then fail to elect a leader, the former one campaigns only after 3 s.
- **Limits:** The decision took 1 to 6 s, since the leader ignores complaints while no small commit limits the credit.
  A barrier through the former leader [can still time out](bug-slow-follower-link-starves-barrier.md).
- **Tests:** `TestSlowLeaderIsReplacedBehindLargeAppends` fails without the fix, and `TestSlowLeaderStaysWithoutAnotherMajority` without its condition.
