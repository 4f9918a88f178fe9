# A job under `rootcast exec` fails when Slurm resumes it after a suspension

- **Found by:** a model testing release 0.9.0. File positions are of that release.
- **Trigger:** plain use of Slurm: `scontrol suspend` for longer than the launcher's lease, which is 45 s by default, and then `scontrol resume`. Gang scheduling and `PreemptMode=SUSPEND` use the same mechanism.
- **Symptom:** status 2, `key ".../pmi/node/0" was deleted: the launcher of node 0 has ended, or the job was canceled`. The ranks are killed without a grace period.
- **Cause:** the stopped launcher renews nothing (internal/gateway/pmi/launcher.go:236 and 330), so its lease expires.
- **Fix:** at SIGTSTP the launcher [moves its keys to a long lease](../suspension.md).
- **Cost:** two leases, and two rewrites of the launcher's keys, for each suspension. A launcher of a job on several nodes reads one key every 11 s. Without a terminal, SIGTSTP no longer stops a launcher.
- **Test:** the scenario of this name, and `suspended-launchers-lose-keys`.
