# Equal jitter moved leaves between relays

- **Found by:** a model testing the fix for [equally slow relays](equally-slow-relays-move-leaves.md).
- **Symptom:** With 80 to 720 ms from the members to every relay, leaves kept moving, and dropped their caches.
- **Cause:** Each relay compared its link with fixed bounds, so some relay was late while another was not. Wider hysteresis would only need wider jitter.
- **Fix:** A relay has no late state. It refuses a probe whose timeout its link's latency reaches. A leaf moves if its parent stays above a threshold while another relay stays below half of that, for 1.5 s plus the threshold. The threshold starts at 500 ms, and doubles once every alternative has refused.
- **Failed:** Letting other replies lower the latency hid a link of 600 ms, because their waits can start after the request was sent. Only probes measure it now. With probes on every healthy, busy link, `TestStealTimeOnAllHostsMovesNothing` had two moves. Timely replies still replace those probes. That test also fails at 4 of the seeds 1 to 12 without this fix, so the probes may only have changed its schedule.
- **Cost:** Leaves leave a lagging relay 0.5 s later, and a move is certain only for a factor of four. A relay sends its parent up to ten probes a second during a comparison, or while it is idle and leaves probe it. A move by chance remains possible: 250 simulated minutes at 100 to 1,200 ms had one, and 750 at three narrower ranges had none.
- **Tests:** `TestLeafStaysWhileAllRelaysHaveEqualJitter`. `TestLeafMovesToARelayWithAQuarterOfTheLinkLatency` checks the other direction. `TestOnlyAProbeMeasuresTheLatencyOfALink` replaces the unit test of the late state.
