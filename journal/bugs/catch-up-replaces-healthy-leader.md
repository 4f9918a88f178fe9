# The catch-up of paused followers replaced a healthy leader

- **Found by:** a model running the load simulation after [a change of the pongs](slow-member-link-never-delivers-append.md).
- **Symptom:** With 20% of spare bandwidth, `TestFollowersCatchUpWithSpareBandwidth` failed at 2 of the seeds 1 to 4 before that change, and at all 4 after it. The leader handed over 0.66 s into the catch-up.
- **Cause:** A leader stays while its mean rate of delivery is 5% above the load. The pause lowered that mean to half of the load, from which it needs about 15 ticks. The followers complain after 12.
- **Fix:** The mean has a floor of 90% of the load, from which it needs 7 ticks.
- **Cost:** A slow leader with irregular deliveries may count as busy in more ticks.
- **Tests:** `TestCatchUpAfterAPauseIsDetectedBeforeFollowersComplain`. The unchanged load test passes at the seeds 1 to 8.
