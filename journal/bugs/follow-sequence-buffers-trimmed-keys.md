# FollowSequence buffers every key of a trim

- **Found by:** a model that tested the documented recipe for an event log.
- **Symptom:** After a range deletion of 2M processed events, a caught-up follower reached 706 MiB, and its next event was 4.2 s late. Without the deletion it took 4 MiB and 0.01 s.
- **Cause:** The follower polled like a watch, which collects all pages of a comparison. Those start at the prefix, so they held each deleted key. They also held all events of a stall of under 10 s.
- **Fix:** The follower reads one page of changes. If there is another, it discards the page and lists from its last key, at that version or a later one. The C client does the same.
- **Test:** `TestFollowSequenceSkipsThePagesOfATrim`.
