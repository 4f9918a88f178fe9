# A leader with a wrong clock keeps leading, and no job can start or end

- **Found by:** a model testing release 0.9.0. File positions are of that release.
- **Trigger:** the leader's wall clock jumps to more than 48 h before the scheduler's certificate was issued. The script sets that one process back by 5 days, and uses the administrator's certificate. By reading, a jump past the expiry does the same.
- **Symptom:** both commands exit with the final status 2 within 20 ms, for as long as the clock is wrong. So every prolog and epilog fails. Commits continue, and `status` shows a leader and two followers. `member transfer-leader` fails in the same way. The message blames the caller: `refused the certificate, which is denied or of another CA: ... expired certificate`.
- **Cause:** established Raft links need no handshake, so the leader stays. Followers only redirect, and internal/client/adminclient/client.go:118 counts the leader's refusal once for each follower, as if most members had refused.
- **State:** open.
- **Test:** the scenario of this name, which is expected to fail.
