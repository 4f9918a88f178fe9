# Large commits on a follower's slow link starve a barrier

- **Found by:** a model that checked [the replacement of a slow leader](slow-leader-abandons-handover.md). Release 0.7.0 has it too.
- **Symptom:** While a follower forwards values of 2 MB at 600 kB/s, a barrier call through it times out after 20 s. Barriers through another member complete.
- **Cause, by reading:** Arrivals and their confirmations each wait behind two forwarded commits. A broker's probe measures only what the follower receives, so the broker stays.
- **Rejected on paper:** A follower that refuses probes while its ping to the leader is late. A move sends the large commits again, and the idle follower then looks fast,
  so with equally slow links the broker would alternate and complete none. Like [the related bug](slow-follower-link-never-forwards-commit.md), this needs forwards in fragments, which were not tried.
- **Fix:** [slow-links.md](../slow-links.md).
- **Test:** The scenario `slow-follower-link-starves-barrier`.
