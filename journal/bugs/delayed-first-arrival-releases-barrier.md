# A delayed first arrival released a barrier without its rank

- **Found by:** a model reading the limit of [an earlier fix](paused-relay-revives-dead-arrival.md).
- **Symptom:** A proxy delivered a broker's first arrivals 17 s after that broker and its ranks were killed. Five of ten barriers were released.
- **Cause:** A hold had no send time, so it counted for 10 s from when it reached the log.
- **Fix:** From revision 4, members add their log time to the replies of a barrier's lookup and of holds, and a broker puts the last one into each hold.
  That is a lower bound on the send time, whatever the path or the broker's clock. From feature level 6, a hold completes no round once that
  time is 10 s old, or precedes the last election or pause of the leader. It is challenged instead, and the answer is subject to the same rule.
- **Rejected:** A challenge in every round needs no new field, but adds a commit to each barrier, and is not enough. A link that delays only one direction can
  hold a renewal and the answer to a challenge. Much later, the renewal causes a new challenge, which the old answer passes.
  Lowering the hold's deadline instead would make a live rank wait 3 s for its renewal on an idle store, whose log time is old.
- **Cost:** Up to 9 bytes in each hold and reply. A round takes one more commit if the log had no entry for 10 s before it, or if a node on a rank's path is below revision 4.
- **Limit:** Such a node drops the time, so an answer that passes through it is dated by its arrival in the log. Its first arrivals and renewals are always challenged.
- **Tests:** `TestHoldCompletesRoundOnlyWithRecentLogTime`, `TestHoldCarriesLastLogTime`, `TestLogTimesAreOptional`.
