# Large commits take seconds while small ones saturate the members

- **Found by:** a model testing large commits under overload.
- **Trigger:** 3,000 callers repeat commits of 20 small puts, while 10 puts of 200 KB start each second.
- **Symptom:** the large puts took a median of 3.4 to 7.4 s, against 1.4 s with release 0.9.0, and 10 ms beside 200 callers. In one of two runs, 19 of 120 timed out at 10 s.
- **Cause:** the stager took the backlog of small commits for the large one's own, in two places. It paused for six times the time from a commit to its apply, up to 1 µs a byte.
  And fragments stayed in the congestion window until they were applied, although that window follows the latency of commits.
- **Fix:** the pause counts at most four times the commit's estimated cost. Only uncommitted fragments count against the window. The last fragment still waits for the apply of earlier large commits.
- **Test:** `TestBacklogOfSmallCommitsIsNotChargedToLargeOne`, `TestCommittedFragmentsLeaveTheCongestionWindow`, and the scenario of this name. On four shared cores its median was 5.3 s before.
  With the first change it was 0.05 to 2.8 s, and with both 0.055 to 0.072 s in eight runs.
- **Cost:** a large commit that is over four times slower than its estimate gets more than a seventh of the state machine's time.
  Three alternating runs of `noisy` with `--phases values,batches` had 8 to 54% of steal time, so they bound no cost: beside large values, handoff p99 was 70 to 285 ms before and 19 to 266 ms after.
