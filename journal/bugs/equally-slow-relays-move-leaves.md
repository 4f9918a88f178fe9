# Leaves kept moving between equally slow relays

- **Found by:** a model testing the fix for [a lagging relay](lagging-relay-keeps-leaves.md), which caused it.
- **Symptom:** All relays had a round trip of 600 ms to the members. Six leaves changed parents up to 17 times in 30 s.
- **Cause:** Whether a probe was late depended on the phase of the heartbeats, any other reply cleared that state, and an idle relay measured nothing. So some relay always looked healthy.
- **Fix:** The reply ends the measurement, and a late link stays late until a reply takes less than 250 ms. A leaf's probe makes a relay measure its link. The refusal has its own error code, and a leaf counts no gain for its first 1.5 s. A relay that refuses too has no gain.
- **Cost:** Leaves leave a lagging relay 1.5 s later. A relay without a recent timely reply sends its parent up to two probes a second while leaves probe it. Relays on both sides of 500 ms still lose their leaves to the faster ones, once.
- **Tests:** `TestLeafStaysWhileAnIdleRelayHasAnEquallySlowParentLink` and `TestLinkIsLateFromALateProbeUntilATimelyReply`.
