# A change of the policy waits its whole timeout for one stalled member

- **Found by:** a model as tester, by reading.
- **Symptom.** If the first member that they ask stalls after the handshake, `grant`, `revoke`, `quota` and `delete-everything` wait until `--timeout`, and report an unknown outcome. `job start` and `job end`, which were also suspected, move on after 5 s.
- **Cause.** Those requests had no ID, so they could not be repeated, and had no timeout for a reply.
- **Fix.** Every change of the policy takes the path of the job commands, with an ID. `delete-everything` first finds the leader with a read.
- **Test:** `TestStalledMemberDelaysNoPolicyChange`.
- **Cost.** One more round trip for each command. `delete-everything` still waits until `--timeout` for a leader that stalls between its two requests.
