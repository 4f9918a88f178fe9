# A leader with a wrong clock keeps leading, and no job can start or end

- **Found by:** a model testing release 0.9.0. File positions are of that release.
- **Trigger:** the leader's wall clock jumps to more than 48 h before the scheduler's certificate was issued. The script sets that one process back by 5 days, and uses the administrator's certificate. By reading, a jump past the expiry does the same.
- **Symptom:** both commands exit with the final status 2 within 20 ms, for as long as the clock is wrong. So every prolog and epilog fails. Commits continue, and `status` shows a leader and two followers. `member transfer-leader` fails in the same way. The message blames the caller: `refused the certificate, which is denied or of another CA: ... expired certificate`.
- **Cause:** established Raft links need no handshake, so the leader stays. Followers only redirect, and internal/client/adminclient/client.go:118 counts the leader's refusal once for each follower, as if most members had refused.
- **Fix:** The leader compares the members' clocks every 2 s, and hands over if its own is more than a day from a better one. The command counts a refusal once for each member that refused, so it waits for that. Its message names the clock.
- **Rejected:** A follower that forwards the request, which needs a second protocol for identities and fences. Ignoring the start of a certificate's validity, which does not help a clock that is ahead.
- **Test:** the scenario of this name, and `TestLeaderHandsOverOnlyToBetterClock`.
- **Cost:** one status query in 2 s. A clock that is less than a day ahead still refuses a certificate in its last day. A certificate that only the leader denies is refused at `--timeout`, and not at once.
