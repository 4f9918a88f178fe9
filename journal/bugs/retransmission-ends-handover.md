# One retransmission ended a slow leader's handover

- **Symptom:** With 5 members, 400 writers, and the leader's output limited to 3 Mbit/s behind a queue of 200 ms, 6 of 12 first handovers failed (release 0.8.0: 5 of 6).
  The leader then stayed for its backoff of 5 or 20 s. In one run the store committed 233 a second meanwhile, instead of 8,000.
- **Cause:** The leader restarted a handover only if the successor had acknowledged an append in the last 200 ms. The failed ones had stalled for 200 to 450 ms, as after a TCP retransmission.
- **Fix:** The limit is 800 ms. The successor must still stay within one attempt of the majority. Then 8 of 8 first handovers succeeded, in 1.0 to 1.7 s.
- **Cost:** A successor that stops during the handover pauses commits for 0.80 s instead of 0.34 s, in the load simulation.
- **Tests:** `TestHandoverOutlastsStallOfSuccessor`, which fails without the fix, and `TestHandoverEndsWhenSuccessorStops`.
