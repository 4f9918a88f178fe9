# A slow link between members never delivered a large append (open)

- **Found by:** a model testing slow links between members.
- **Symptom:** At 150 kB/s to the only running follower, one commit of 1.2 MB stopped all writes.
- **Cause:** The timeout of a ping assumed that the bytes before it move at 320 KiB/s. The dialer closed a slower link, and Raft sent the append again from its start.
- **Attempt** (bb18917): An acceptor that receives any input, also a part of a frame, sends a pong if it has sent none for 750 ms. Every release accepts a pong without a ping, so only the acceptor needs the fix.
- **Rejected:** A new frame type closes the link of an earlier release. TCP's acknowledgments show only that a proxy or a kernel is alive.
  A fixed timeout of 1.5 s after each pong would restart a large frame at one long retransmission timeout, so the time for its size stays until a pong is prompt.
- **Its cost:** A connection that is slow by itself is no longer replaced. After a large frame, a link with a round trip above 200 ms keeps that frame's longer timeout for the bulk connection.
- **Not covered:** Input arrives in TLS records of 16 KiB, so a link needs about 11 kB/s. A checkpoint's chunk must still be answered in 30 s, which detects a hung disk.
  A queue of over 1.5 s that also delays the control connection closes both.
- **Undone:** The ping timeout is also what makes [a leader with a slow link step down](bug-slow-leader-link-keeps-leadership.md). That outage needs one fault, and this one needs two.
- **Not tried:** Keeping the link open, but counting it in `failedPeers` once its ping is overdue by the old rule.
- **Test:** The case `slow-member-link-never-delivers-append` in test/known-issues, which is expected to fail.
