# A burst of steal time moved brokers between equally noisy hosts

- **Found by:** a model testing [the fix for equal jitter](jitter-moves-leaves-between-relays.md).
- **Symptom:** `TestStealTimeOnAllHostsMovesNothing` failed at 4 of the seeds 1 to 12. Any change of traffic changed which ones.
- **Cause:** A gain allowed for a fixed 2 ms of noise. In a burst of 1 to 4 s, a parent answered in 10 to 14 ms and its alternatives in 3 to 5 ms.
  The highest gain of each run was 104 to 230 ms, so the threshold of 200 ms lay within the noise.
- **Fix:** The noise is measured: six times the mean difference between the alternative's consecutive latencies (`flow.Jitter`), from 2 to 6 ms.
  That mean is about 1 ms with steal time, and 0.06 ms on quiet hosts, where the rule is unchanged. Each alternative has its own, so an unsteady one does not hide a quiet one.
- **Cost:** On noisy hosts, a parent can be 4 ms slower than before and keep its children. With steal time, the last child left a parent that runs 10 ms in every 40 after 1.0 to 3.0 s in 8 seeds,
  against 0.9 to 2.4 s. A move by chance remains possible, because a burst's length has no bound. The leader's comparison is unchanged, and caused no election in the 24 seeds below.
- **Tests:** `TestJitterOfAlternativeHidesOnlyASmallGain`. The unchanged load test passes at the seeds 1 to 24.

The rules were compared on recorded rounds of the seeds 1 to 12:

| Rule | Highest gain, ms |
|---|---|
| Fixed noise | 230 |
| The alternative's decaying peak, or the higher of its last two latencies | 224, 208 |
| Jitter times 2, 3, 4 | 218, 198, 172 |
| Jitter times 6 | 133 |
