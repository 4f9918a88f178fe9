# A replaced machine kept closing its successor's connections

- **Found by:** a model testing the replacement of members on real processes.
- **Symptom:** A member was replaced by editing its address, and the old machine ran on. With one more member down, puts of 15 MiB timed out, and the leader changed constantly. The old machine was never told.
- **Cause:** Both processes dialed the members under one name and Raft ID, and each accepted connection replaced the other's. The epochs of recoveries travelled only from dialer to acceptor, and nobody dialed the old machine.
- **Fix:** A dialer that has no recent ping from the acceptor sets `Hello.IsUndialed`. While the acceptor's own link to that member works, such a connection replaces none. The refusal, `FrameDuplicate`, carries the recoveries, so the old machine stops serving. It then redials once a second.
- **Rejected:** Comparing source addresses, which need not be the dialed ones. A process nonce, which needs a new frame on every link.
- **Cost:** A member that restarts without closing its connections is refused until its peer has dialed it again, which it needs for any answer anyway.
- **Not covered:** Earlier releases reject a longer hello, so a process sets the flag only once it knows of feature level 5. One with an empty disk does not, and has [its own fix](empty-replaced-machine-breaks-successor-links.md).
- **Test:** `TestReplacedMachineDoesNotCloseSuccessorsLinks`.
