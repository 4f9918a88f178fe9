# A leaf with a slow link restarted a wide reply twice

- **Found by:** a model testing the fix for [a wide reply on a slow link](wide-reply-keeps-leaf-on-slow-link.md), which caused it.
- **Symptom:** A reply that needed 10.5 s was discarded after 2 s and after 8 s more, so a read with a timeout of 18 s failed.
- **Cause:** A move depended on the frame's age, however little of it was missing.
- **Fix:** The transport reports the missing bytes. A move may discard a frame only if that needs longer than it has taken, and eight times more after each further move. A frame with eight times its age to go loses the rounds even without another open call, because it would be protected from a late one.
- **Rejected:** Ignoring watches would leave them blocked, and any other call would still restart the reply. Keeping the old connection beside the new one halves the rate of both.
- **Cost:** Only a move tells a slow connection from a slow link, so the reply still restarts once: the case takes 13.4 s. At a constant rate, moves waste less than two thirds of a reply's duration. A slow connection blocks other calls for a whole frame of up to 4 s, in place of 2 s, or 18 s soon after a move.
- **Tests:** `TestSlowLeafLinkRestartsAWideReplyAtMostOnceAndOnlyEarly`. `TestLeafLeavesConnectionThatSlowsDownLateInAFrame` checks that the estimate follows the rate.
