# A replaced machine with an empty disk kept closing its successor's connections

- **Found by:** a model testing the replacement of members on real processes.
- **Symptom:** A member was replaced by editing its address, and the old machine returned with an empty disk. With one more member down, puts of 15 MiB failed.
- **Cause:** An empty disk knows no feature level, so its hello never has [`IsUndialed`](replaced-machine-breaks-successor-links.md), and each of its connections replaced the successor's.
- **Fix:** The acceptor refuses a dialer without a store while the process that it dials under that name answers with the acceptor's store. That needs no feature level.
- **Rejected:** Refusing every other store in the same way, also without a leader. In a bootstrap, a member's new hello can arrive before the close of its old connections, and the refusal delayed the link.
- **Cost:** A member that restarts with an empty disk, without closing its connections, is refused until the acceptor's link fails, which its answers need anyway.
- **Tests:** `TestReplacedMachineDoesNotCloseSuccessorsLinks`. `TestHelloMustHaveMembersRaftIDButMayHaveAnyStore` fails without the comparison of the pong's store, or of the Raft ID.
