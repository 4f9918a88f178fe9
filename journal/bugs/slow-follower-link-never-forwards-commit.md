# A follower with a slow link never forwards a large commit

- **Found by:** a model that searched for the cause of [the undelivered append](slow-member-link-never-delivers-append.md) elsewhere. Release 0.7.0 has it too.
- **Symptom:** At 150 kB/s from a follower to the leader, a commit of 1.2 MB through that follower had an unknown outcome after 60 s, in which the link carried 10 MB. A small commit then succeeded at once.
- **Cause:** The ping timeout closes the link, and the broker sends the commit again through the same member.
- **Rejected on paper:** Keeping the follower's link open, as the leader does. A forwarded commit is one frame of up to 32 MiB, so every other commit through that member would wait for minutes, also after its client has left.
  A forward is abandoned after 10 s, and its copies would queue behind it, up to 56 MiB. A fix needs forwards in fragments, or a broker that tries another member.
- **Fix:** [slow-links.md](../slow-links.md).
- **Test:** The scenario `slow-follower-link-never-forwards-commit`.
