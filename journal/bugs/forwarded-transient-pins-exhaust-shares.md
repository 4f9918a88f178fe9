# Forwarded transient pins took the shares of other users

- **Found by:** a model testing transient pins. No release had the bug.
- **Symptom:** a restricted user repeated `ReadRecent` of 4,096 versions for 13 s, and then read them through another member. A second user's 65th pin was refused.
- **Cause:** a member reported its transient pins. A peer whose window had passed them forwarded the reads, and `handleFetch` made each an ordinary pin without an owner.
- **Fix:** `ListPins` omits a pin that only transient requests keep. `PinForPeer` refuses one, because a report can outlast an ordinary pin by 15 s.
- **Rejected:** not forwarding transient requests. `verifyManifest` sends one for a snapshot handle too, whose ordinary pin may be on a peer only.
- **Cost:** past the history window, a transient pin does not survive a change of member.
- **Test:** `TestForwardedFetchDoesNotPromoteATransientPin`.
