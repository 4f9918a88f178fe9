# Relays use a delayed follower that fails every Latest read

- **Found by:** a model that delayed the leader's messages to one follower.
- **Trigger:** a delay of 0.9 to 1.2 s in that direction only, and a relay without commits of its own. At 2 s the relay leaves the follower.
- **Symptom:** the relay stays on the follower, or returns to it after about 6 s. Latest reads and barriers below it then fail with "no contact with a majority", though a majority is healthy. Release 0.9.0 does the same.
- **New in 0.10.0:** `rootcast lock` also ends its program there, because each of its renewals needs a Latest read (`renewOnce` in internal/cli/programlease.go). The holder lost its lock in two of two runs of the scenario, and in neither of two with 0.9.0.
- **Cause:** each ReadIndex request of the follower ends at `readTimeoutTicks` (0.8 s), before its answer arrives. The quorum age that the follower reports omits the time in transit, so it looks healthy. [relay-keeps-follower-cut-off-from-leader.md](relay-keeps-follower-cut-off-from-leader.md) is a related bug.
- **Fix:** [path checks](../path-checks.md). The relay leaves, and returns only once the follower passes one.
- **Cost:** two small requests, four times a second, from each broker whose requests fail.
- **Tests:** `TestRelayLeavesMemberThatFailsRequestsUntilItRecovers`, and the scenario of this name.
