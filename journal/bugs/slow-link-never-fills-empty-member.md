# An empty member never received a checkpoint over a slow link

- **Found by:** a model testing [the fix for slow links](slow-member-link-never-delivers-append.md). Release 0.7.0 has it too.
- **Symptom:** At 150 kB/s, each transfer to a member with an empty data directory timed out.
- **Cause:** The receiver sent `FrameProgress` only from feature level 3, and it learns the level from the checkpoint.
- **Fix:** The condition is deleted. It protected release 0.3.0, which parses the frame's one byte as an election delay of 1 or 2 ticks, and does not close the link.
- **Cost, by reading:** A member of 0.3.0 may delay an election by 100 ms for each frame. A frame is sent only after 0.5 s without a ping.
- **Test:** `TestSlowLinkDeliversCheckpointToEmptyMember` fails without the fix.
