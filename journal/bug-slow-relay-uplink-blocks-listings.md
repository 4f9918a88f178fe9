# Leaves stay below a relay with a slow uplink (open)

- **Found by:** a model testing slow links under a load of large and small commits. Release 0.7.0 has it too.
- **Symptom:** While values of 2 MB fill a relay's uplink of 200 kB/s, its leaf's listings time out, although another relay is healthy.
- **Cause, by reading:** Node fetches share the bulk link with large commits, and a relay refuses probes only for the latency of its other link.
- **Not tried, for lack of time:** Counting overdue node fetches in `IsParentLinkSlowerThan`. A move sends the large commits again, so [equally slow relays](bug-slow-follower-link-starves-barrier.md) need a test first.
- **Test:** The case `slow-relay-uplink-blocks-listings` in test/known-issues, which is expected to fail.
