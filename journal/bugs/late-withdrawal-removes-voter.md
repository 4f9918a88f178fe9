# The withdrawal of a replacement removes a voter

- **Found by:** a model, by reading. Reproduced with real processes.
- **Symptom.** `member replace kv1 kv4` is interrupted, and the leader completes it. `member remove kv4`, meant to withdraw it, leaves two voters.
- **Cause.** After the exchange, the store has no record of it, so the request equals an intended removal.
- **Fix.** `member replace` keeps the file `kv4.replaces_kv1` beside the credentials until it has ended. With that file, `member remove kv4` asks the leader to remove no voter. Below feature level 8, where no leader promotes by itself, only the command checks.
- **Rejected.** Refusing whenever the cluster file lists a name that is no member: so does a file that is prepared for `member add`.
- **Tests.** `TestLateWithdrawalRemovesNoVoter`, and `TestReplacementThatIsRefusedForMemoryIsWithdrawn` for the leader's check.
- **Cost.** To remove that voter, the operator first repeats the replacement.
