# A backup that times out reports a network timeout for members that run

- **Found by:** a model testing release 0.9.0. File positions are of that release.
- **Trigger:** an ordinary fault. After a power loss, kv1 and kv2 run and await kv3. The operator runs `rootcast backup FILE --timeout 5s`.
- **Symptom:** `dial tcp ADDRESS: i/o timeout` for kv1, kv2 and kv3 alike, which points at the network or a firewall. Nothing mentions the missing majority.
- **Cause:** internal/client/adminclient/backup.go:31-54. After `poll.Sleep` ends with the context, the loop dials each member once more with that expired context, and reports only that round's errors.
- **Fix:** The backup, and the start of a restore, keep the last error from before the timeout. A dial that the timeout ends is no longer reported as a network error, in any command. Requests that only read now leave a member that stalls after the handshake, within 5 s.
- **Test:** the scenario of this name, and `TestStalledMemberDelaysNoRead`.
- **Cost:** none.
