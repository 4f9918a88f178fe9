# A slow link between members never delivered a large append

- **Found by:** a model testing slow links between members.
- **Symptom:** At 150 kB/s to the only running follower, one commit of 1.2 MB stopped all writes.
- **Cause:** The timeout of a ping assumed that the bytes before it move at 320 KiB/s. The dialer closed a slower link, and Raft sent the append again from its start.
- **Attempt** (bb18917): An acceptor that receives any input, also a part of a frame, sends a pong if it has sent none for 750 ms. Every release accepts a pong without a ping, so only the acceptor needs the fix.
- **Rejected:** A new frame type closes the link of an earlier release. TCP's acknowledgments show only that a proxy or a kernel is alive.
  A fixed timeout of 1.5 s after each pong would restart a large frame at one long retransmission timeout, so the time for its size stays until a pong is prompt.
- **Its cost:** A connection that is slow by itself is no longer replaced. After a large frame, a link with a round trip above 200 ms keeps that frame's longer timeout for the bulk connection.
- **Not covered:** Input arrives in TLS records of 16 KiB, so a link needs about 11 kB/s. A checkpoint's chunk must still be answered in 30 s, which detects a hung disk.
  A queue of over 1.5 s that also delays the control connection closes both.
- **Undone:** The ping timeout is also what makes [a leader with a slow link step down](slow-leader-link-keeps-leadership.md). That outage needs one fault, and this one needs two.

## Second attempt, which was kept

- **Fix:** Pings and their timeouts are unchanged, and the first timeout still closes the link, since a new connection may be faster.
  Until the follower acknowledges an entry, the next connection outlasts its timeout while the follower reports that parts of a frame arrive (`FrameProgress`).
  It counts in `failedPeers` from that timeout on, so a slow leader steps down as before, and it is closed once the member no longer leads.
  A checkpoint transfer restarted in the same way, and has the same rule.
- **Rejected:** Pongs without a ping would keep the link of a leader of an earlier release open, which would then not step down.
  Doubling the timeout needs no frame, but delays the recovery from a link that carries nothing.
- **Cost:** One frame type, which the releases from 0.4.0 ignore; a healthy link causes none. Each large append on a slow link still wastes one timeout: the case takes 21 s, and its bytes need 8 s.
  A slow follower holds the leader's checkpoint for the whole transfer.
- **Limits:** Both members need the fix. A link that delivers no TLS record (16 KiB) for about 1 s counts as dead, and so does a transfer whose chunk of 1 MiB takes 30 s.
  The opposite direction is [still open](slow-follower-link-never-forwards-commit.md).
- **Tests:** `TestSlowLinkDeliversLargeAppends` and `TestSlowLinkDeliversCheckpoint` fail without the fix. Each other test of internal/member/slow_link_test.go fails without one of its conditions.
