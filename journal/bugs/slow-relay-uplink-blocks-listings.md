# Leaves stay below a relay with a slow uplink

- **Found by:** a model testing slow links under a load of large and small commits. Release 0.7.0 has it too.
- **Symptom:** While values of 2 MB fill a relay's uplink of 200 kB/s, its leaf's listings time out, although another relay is healthy.
- **Cause, by reading:** Node fetches share the bulk link with large commits, and a relay refuses probes only for the latency of its other link.
- **Failed attempt:** `IsParentLinkSlowerThan` also counted the age of open node fetches on the bulk link. Each figure is from one run.
  - The leaf moved, but only after a listing had waited, so the first of the case's five listings still failed.
  - A move sends the large commits again, and an idle relay has no overdue fetch, however slow its link is. With both relays at 200 kB/s, the leaf moved during each of two puts of 2 MB. They took 15.6 and 13.7 s, against 10.9 and 10.7 s and no move without the change.
  - A sound fix needs the alternative's bandwidth, or node fetches that do not queue behind commits.
- **Fix:** [slow-links.md](../slow-links.md).
- **Test:** The scenario `slow-relay-uplink-blocks-listings`.
