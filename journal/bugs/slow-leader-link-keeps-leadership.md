# A leader with a slow link kept leading

- **Found by:** a model testing [the fix that keeps slow links open](slow-member-link-never-delivers-append.md). No release had the bug.
- **Symptom:** At 60 kB/s from the leader to both followers, one commit of 4 MB stopped all writes for over 40 s.
- **Cause:** A handover needs the successor to receive the whole log over that link. Before, the link's ping timeout made the leader step down.
- **Failed attempt** (f13b6df): A slow leader steps down 3 s after it started a handover, if its log of that moment is still not committed, a follower still complains, and a majority without it responds.
  The conditions and the backoff of the handover therefore also apply to this.
- **Rejected on paper:** Stepping down after any stall with complaints would restart a large commit on each leader if all links are equally slow.
- **Its cost:** An election, after which uncommitted commits are sent again. A large commit without small ones beside it causes no handover, so it stays on the slow link.
  The case's two commits took 27 s, against 22 s on 0.6.0.
- **Fix:** Both changes were undone. A second model showed that the leader still kept its term while only large commits arrived, or during the handover's backoff.
