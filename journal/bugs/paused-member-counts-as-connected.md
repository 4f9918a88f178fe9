# A paused member counted as connected

- **Found by:** a model testing the alert rules.
- **Symptom:** `rootcast_member_connected_peers` stayed at 2 throughout a member's pause of 20 s, so `RootcastMemberDisconnected` could not fire.
- **Cause:** It counted accepted connections, which the kernel of a paused process keeps open.
- **Fix:** A peer does not count from a ping timeout until its next pong.
- **Cost:** None.
- **Test:** `TestPausedPeerDoesNotCountAsConnected`.
