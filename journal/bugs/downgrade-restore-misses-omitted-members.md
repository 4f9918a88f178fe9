# Omitted members kept serving after a restore with release 0.5.0

- **Found by:** a model testing restores on real processes.
- **Symptom:** A store at feature level 5 was replaced by a restore with 0.5.0. The omitted members dialed the restored one, kept serving, and returned an old value to a latest read.
- **Cause:** Their hellos carried `IsUndialed`, which 0.5.0 rejects before the pong that reports the replacement. The dialer's feature level says nothing about an acceptor that holds another store.
- **Fix:** After a control hello with the field gets no pong, the next one omits it.
- **Cost:** After a failed dial, a replaced machine may close its successor's control connection once. Its pong restores the field.
- **Test:** `TestUndialedMemberGetsPongFromOldRelease`.
