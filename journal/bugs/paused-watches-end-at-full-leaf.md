# Paused watches end at a full leaf (open)

- **Found by:** a model as tester, from the cost that [shares.md](../shares.md#paused-watches) states.
- **Symptom.** The consumers of a user's 20,000 watches pause for over 5 s, and another user opens 20,000 on that leaf. About 6,000 of the first then end with `ErrQuotaExceeded`. With release 0.9.0, about 10,000 end.
- **Cause.** A dormant watch holds no memory, so `admitWatch` gives it to new ones.
- **Test.** The scenario of this name, which is expected to fail.

## No rule of accounting fixes it

A watch with its feed costs about 1,050 bytes, and a leaf has 36.7 MB for them.

1. **The scenario needs 42 MB,** since it requires that all 40,000 watches are admitted. Some watch must be refused or ended, and a rule can only choose which.
2. **Refusing the newcomer instead conflicts with `ended-watches-stall-other-user`.** In both, a leaf sees one user's 20,000 watches get a reply and then send nothing for 6 to 8 s, on an open connection, before another user's arrive.
   A watch that has ended and one that has paused send the same messages, so a rule gives the newcomer one number in both. That scenario needs 15,000.
   If the first user's watches then resume, the 35,000 take 99.6% of the limit, and a third user gets almost none, against `TestResumedWatchesLeaveRoomForAnotherHolder`. Keeping their share leaves the newcomer 5,000.

So a fix needs a message from the client when a watch ends after a reply, at every hop and in the Go and C clients. Clients of release 0.9.0 would still need today's rule beside it. It was not built.
